package groupstate

import (
	"math"
)

const (
	maxDropCount = 1024
	// pendingDropVersion is the version of a drop until the RequireMetadata that follows it.
	pendingDropVersion = math.MaxUint64
)

// drop is the end of a tenant's log in a group, with the metadata version that its proposer had.
type drop struct{ tenantID, version uint64 }

// MayHaveDroppedLog reports whether metadata after version can have made the group drop a log of tenantID.
func (s *State) MayHaveDroppedLog(tenantID, version uint64) bool {
	for index := len(s.drops) - 1; index >= 0 && s.drops[index].version > version; index-- {
		if s.drops[index].tenantID == tenantID {
			return true
		}
	}
	return s.unrecordedVersion > version
}

// ForgetDrops records that any log can have been dropped up to MetadataVersion.
func (s *State) ForgetDrops() { s.drops, s.unrecordedVersion = nil, s.MetadataVersion }

// RecordsDrops is false until the first RecordDeletion. Below format version 3, a leader confirms deletions without one.
func (s *State) RecordsDrops() bool { return len(s.drops) > 0 }

func (s *State) recordDrop(tenantID uint64) {
	s.drops = append(s.drops, drop{tenantID, pendingDropVersion})
}

// setDropVersions gives the pending drops MetadataVersion, and forgets the oldest ones beyond maxDropCount.
func (s *State) setDropVersions() {
	if !s.RecordsDrops() {
		s.ForgetDrops()
	}
	for index := len(s.drops) - 1; index >= 0 && s.drops[index].version == pendingDropVersion; index-- {
		s.drops[index].version = s.MetadataVersion
	}
	if excessCount := len(s.drops) - maxDropCount; excessCount > 0 {
		s.drops, s.unrecordedVersion = s.drops[excessCount:], s.drops[excessCount-1].version
	}
}
