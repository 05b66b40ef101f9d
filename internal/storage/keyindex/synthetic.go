package keyindex

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// minSyntheticRunCount runs are written in parallel. Merges would have left fewer of that size.
	minSyntheticRunCount = 8
	// syntheticKeyAge is the age of the oldest synthetic key.
	syntheticKeyAge = 4 * time.Hour
)

// AddSyntheticKeys adds keyCounts[logID] random hashes to each log, as the keys of trimmed appends, so that a benchmark
// need not write them first. It bypasses the I/O scheduler. The next Flush makes them durable.
func (x *Index) AddSyntheticKeys(keyCounts map[uint64]uint64) {
	var addedCount uint64
	for _, keyCount := range keyCounts {
		addedCount += keyCount
	}
	runCount := minSyntheticRunCount + addedCount/x.options.MaxRunKeys
	for runIndex := range runCount {
		source := &syntheticSource{random: rand.New(rand.NewPCG(uint64(x.loop.UnixNano()), x.nextRunID))}
		span := int64(syntheticKeyAge) / int64(runCount)
		minTime := x.loop.UnixNano() - int64(runCount-runIndex)*span
		for _, logID := range slices.Sorted(maps.Keys(keyCounts)) {
			start, end := keyCounts[logID]*runIndex/runCount, keyCounts[logID]*(runIndex+1)/runCount
			if start < end {
				source.sections = append(source.sections, section{logID: logID, keyCount: uint32(end - start), bounds: bounds{
					minTime: minTime, maxTime: minTime + span, minOffset: start, maxOffset: end - 1, minCount: 1, maxCount: 1,
					prefixes: prefixRange{last: Prefix{math.MaxUint64, math.MaxUint64}},
				}})
			}
		}
		writer := x.newRunWriter(source)
		writer.totalKeyCount += addedCount
		x.writeSyntheticRun(&writer)
	}
}

func (x *Index) writeSyntheticRun(w *runWriter) {
	var isFinished bool
	var err error
	x.loop.Go(func() { isFinished, err = w.writeStep() }, func() {
		switch w.builtFilters = nil; {
		case x.closed:
		case err != nil:
			x.options.OnFatal(err)
		case !isFinished:
			x.writeSyntheticRun(w)
		case len(w.run.sections) > 0:
			x.replaceRuns(0, 0, w.run, nil)
			x.recordDemand(w.run)
		}
	})
}

// syntheticSource draws uniform hashes in ascending order.
type syntheticSource struct {
	random    *rand.Rand
	sections  []section
	current   *section
	readCount uint64
	lastHash  uint64
}

func (s *syntheticSource) planSections() ([]section, error) { return slices.Clone(s.sections), nil }

func (s *syntheticSource) startSection(index int) error {
	s.current, s.readCount = &s.sections[index], 0
	return nil
}

func (s *syntheticSource) readEntry(destination *entry) (bool, error) {
	remainingCount := uint64(s.current.keyCount) - s.readCount
	if remainingCount == 0 {
		return false, nil
	}
	if s.readCount == 0 {
		s.lastHash = 0
	}
	gap := -math.Expm1(-s.random.ExpFloat64() / float64(remainingCount)) // The lowest of that many uniform fractions.
	s.lastHash += 1 + uint64(gap*float64(math.MaxUint64-s.lastHash-remainingCount))
	*destination = entry{Hash{s.lastHash, s.random.Uint64()}, Value{
		CommitTime: s.current.maxTime, FirstOffset: s.current.minOffset + s.readCount, Digest: s.random.Uint64(), RecordCount: 1,
	}}
	s.readCount++
	return true, nil
}
