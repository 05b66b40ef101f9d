package logstore

import (
	"errors"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/pacer"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// maintenanceState is the state of the one background merge or compaction that can run at a time.
type maintenanceState struct {
	isStarted    bool
	isSpaceLow   bool
	writtenBytes uint64
}

// isDiskBusy reports whether WAL flushes are delayed, so that the disk has no room for optional work.
func (s *Store) isDiskBusy() bool { return s.pacer.IsCongested() || s.options.WAL.IsSlow() }

// Start begins background merges and compaction. Call it after replay.
func (s *Store) Start() {
	if !s.maintenance.isStarted {
		s.maintenance.isStarted = true
		s.scheduleMaintenance()
	}
}

// SetSpaceLow tells compaction that the disk is nearly full. It then runs only where it frees more
// than it writes, without waiting for data to age, and in small tasks.
func (s *Store) SetSpaceLow(isLow bool) { s.maintenance.isSpaceLow = isLow }

// scheduleMaintenance looks for work again after a random delay, of 3 s on average by default.
func (s *Store) scheduleMaintenance() {
	interval := float64(s.options.CompactionAge / 100)
	s.loop.After(max(time.Millisecond, time.Duration(interval*(0.5+s.options.Random.Float64()))), s.planMaintenance)
}

func (s *Store) planMaintenance() {
	if s.isClosed {
		return
	}
	tables := s.tables.current
	if len(tables) == 0 {
		s.scheduleMaintenance()
		return
	}
	rules := policy{
		now: s.loop.UnixNano(), compactionAge: s.options.CompactionAge, segmentBytes: s.options.WAL.GetSegmentBytes(),
		walEnd: s.options.WAL.GetEndPosition(), isDiskBusy: s.isDiskBusy(), isSpaceLow: s.maintenance.isSpaceLow,
	}
	logs := s.snapshotLogs()
	s.acquireTables(tables)
	var plan maintenancePlan
	var inputs []tableInput
	s.loop.Go(func() {
		var found bool
		if plan, found = newPlanner(rules, tables, logs).choosePlan(); found {
			inputs = makeInputs(plan, tables, logs)
		}
	}, func() {
		switch {
		case len(inputs) == 0 || s.isClosed:
			s.scheduleMaintenance()
		case plan.isCompaction:
			s.startCompaction(s.acquireTables(tables[plan.first:plan.end]), inputs, plan.isOptional)
		default:
			s.startMerge(s.acquireTables(tables[plan.first:plan.end]), inputs)
		}
		s.releaseTables(tables)
	})
}

func (s *Store) startMerge(sources []*table, inputs []tableInput) {
	writer := s.newTableWriter(sources, inputs)
	s.runSteps(pacer.Maintenance, writer, func(err error) {
		s.finishMaintenance(sources, sources, writer.output, err, writer.file)
	})
}

// finishMaintenance inserts output before sources and removes the replaced ones among them.
func (s *Store) finishMaintenance(sources, replaced []*table, output *table, err error, files ...*fileWriter) {
	defer s.releaseTables(sources)
	// If flushes have dropped every source as dead in the meantime, the output is dead too.
	index := slices.IndexFunc(s.tables.current, func(t *table) bool { return slices.Contains(sources, t) })
	for _, file := range files {
		s.maintenance.writtenBytes += file.writtenBytes
		if err != nil || index < 0 {
			s.discardFile(file)
		}
	}
	if err != nil {
		if !errors.Is(err, errClosed) && !errors.Is(err, vfs.ErrCorrupt) {
			s.options.Logger.Warn("compaction failed and will be retried", "error", err)
		}
		s.reportDamage(err)
		s.scheduleMaintenance()
		return
	}
	if index >= 0 {
		s.replaceTables(&s.tables.current, slices.Insert(excludeTables(s.tables.current, replaced), index, output))
		s.recordFreeingChange()
	}
	s.loop.Post(s.planMaintenance)
}
