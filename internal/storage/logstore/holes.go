package logstore

import (
	"errors"
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	// A step punches at most punchStepBytes, and delays the disk like a write of 1/punchCostDivisor of that.
	punchStepBytes   = 4 << 20
	punchCostDivisor = 16
)

// RequestHolePunching frees the dead ranges of the data files once, as SetSpaceLow would.
func (s *Store) RequestHolePunching() { s.maintenance.isPunchingRequested = true }

// chooseHolePunching returns the task for the table with the most dead bytes that no such task has examined, or nil.
// Those must exceed the size of its index, which the task reads. A table whose trims are not in durable
// yet stops being sparse, because the holes may make its compaction unnecessary.
func (p *planner) chooseHolePunching(durable durableView) (task *zeroing) {
	mostBytes := uint64(0)
	for index, stored := range newPlanner(p.policy, durable.tables, durable.logs).usages {
		currentIndex := slices.IndexFunc(p.usages, func(usage tableUsage) bool { return usage.table == stored.table })
		if currentIndex < 0 || len(stored.dataFiles) == 0 || stored.isPostponed {
			continue
		}
		deadBytes := stored.getDataBytes() - min(stored.getDataBytes(), stored.liveBytes)
		if newBytes := deadBytes - min(deadBytes, stored.examinedDeadBytes); newBytes > max(mostBytes, stored.getFileBytes()) {
			task, mostBytes = newZeroing(durable, index), newBytes
			task.isPunching, task.deadBytes, task.holeBytes = true, deadBytes, map[uint64]uint64{}
		}
		if usage := &p.usages[currentIndex]; usage.liveRecordCount != stored.liveRecordCount {
			usage.isSparse = false
		}
	}
	return task
}

func (s *Store) startHolePunching(task *zeroing) {
	if !slices.Contains(s.tables.current, task.source) { // A Flush has dropped it.
		s.continueMaintenance(nil)
		return
	}
	s.runZeroing(task, func(err error) {
		if err == nil {
			task.source.examinedDeadBytes, task.source.holeBytes = task.deadBytes, 0
			for number, holeBytes := range task.holeBytes {
				task.source.holeBytes += holeBytes
				s.tables.setHoleBytes(number, holeBytes)
			}
		} else if vfs.IsNoSpace(err) && s.options.OnNoSpace != nil { // A copy-on-write filesystem needs space to record a hole.
			s.options.OnNoSpace()
		}
	})
}

// setHoleBytes records the holes of a data file, which outlast the tables that list it.
func (set *tableSet) setHoleBytes(number, holeBytes uint64) {
	if set.holeBytesByFile == nil {
		set.holeBytesByFile = map[uint64]uint64{}
	}
	set.dataFileBytes += set.holeBytesByFile[number] - holeBytes
	if set.holeBytesByFile[number] = holeBytes; holeBytes == 0 {
		delete(set.holeBytesByFile, number)
	}
}

// punchNext frees the start of the first gap. On a filesystem without holes it ends the task.
func (z *zeroing) punchNext() error {
	start, end := z.gaps[0].start, min(z.gaps[0].end, z.gaps[0].start+punchStepBytes)
	number, fileOffset := splitDataPosition(start)
	err := z.changeFirstGap(end, func(file vfs.File) error { return file.PunchHole(int64(fileOffset), int64(end-start)) })
	if errors.Is(err, errors.ErrUnsupported) {
		z.gaps = nil
		return nil
	}
	z.holeBytes[number] += end - start
	return err
}
