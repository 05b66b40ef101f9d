package keyindex

// VisitTrimmedVersions passes visit the version of each floor, and of each entry below startOffset, in a page of streams.
func VisitTrimmedVersions(page []byte, startOffset uint64, visit func(stream StreamKey, version uint64)) error {
	return visitPage(page, func(current *entry, _ *bounds) {
		switch value := current.value; {
		case value.RecordCount > 0 && value.FirstOffset < startOffset:
			visit(extractStreamKey(current.hash, value.Digest), value.Digest)
		case value.IsFence() && !isFloorBackup(value):
			visit(extractStreamKey(current.hash, 0), value.FirstOffset)
		}
	})
}
