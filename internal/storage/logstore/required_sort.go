package logstore

import "time"

// A sort writes a run once. If it is skipped and reads need the run, a compaction has to read it too. So while reads depend on
// sorts, those keep up with the WAL on a congested disk too, and other work gives way when they are late.

// While a sort is late, each upload and each compaction for uploads pauses for uploadDelayPerByte. That leaves it 5 MB/s.
const uploadDelayPerByte = 200 * time.Nanosecond

// SetArchived states whether uploads will read the new appends.
func (s *Store) SetArchived(isArchived bool) { s.maintenance.isArchived = isArchived }

// SetFeedsCatchUp states whether commits wait for a catch-up that uses this disk. Sorts and uploads then give way to it.
func (s *Store) SetFeedsCatchUp(feedsCatchUp bool) { s.maintenance.feedsCatchUp = feedsCatchUp }

func (s *Store) areSortsRequired() bool {
	state := &s.maintenance
	return (state.isArchived || s.loop.Now() < state.sortsRequiredUntil) && !state.feedsCatchUp
}

// addWritingSorts adds count, which is 1 or -1, to the sorts that have data left to write. The older of two is late.
func (s *Store) addWritingSorts(count int) {
	state := &s.sorting
	state.writingCount += count
	if isLate := state.writingCount > 1 && s.areSortsRequired(); isLate != state.isLate {
		if state.isLate = isLate; isLate {
			s.options.Siblings.lateStoreCount.Add(1)
		} else {
			s.options.Siblings.lateStoreCount.Add(-1)
		}
	}
}

// GetUploadDelay returns the time for which an upload should pause after a read of sizeBytes, for a catch-up or for
// the late sorts of all Siblings.
func (s *Store) GetUploadDelay(sizeBytes int) time.Duration {
	if s.options.Siblings.lateStoreCount.Load() > 0 || s.maintenance.feedsCatchUp {
		return time.Duration(sizeBytes) * uploadDelayPerByte
	}
	return 0
}
