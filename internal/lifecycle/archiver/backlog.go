package archiver

// excessSpaceDivisor is the node's spare space over the excessBytes of its groups from which those are a backlog.
// Each of its replicas' other leaders may have as many.
const excessSpaceDivisor = 8

// HasBacklog reports whether floods and imports must give way to the uploads, because they would otherwise fill the disk.
// That would not help while the bucket is unavailable. The wait of an upload does not count: a slow bucket would then
// throttle each tenant whose rate rises beside a flood. See journal/bugs/slow-bucket-refuses-new-payers.md.
func (s *Service) HasBacklog() bool {
	excessBytes := 0
	for _, g := range s.groups {
		excessBytes += g.excessBytes
	}
	return uint64(excessBytes*s.uploadDivisor) > s.config.Store.GetSpace().SpareBytes/excessSpaceDivisor && s.acceptsLogs()
}
