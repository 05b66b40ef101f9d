package keyindex

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	maxConcurrentMerges = 6
	// At most maxSimilarMerges run at a time within similarSizeFactor of one size, so that long merges leave room for short ones.
	maxSimilarMerges  = 2
	similarSizeFactor = 8
	maxMergeInputs    = 64
	// mergeBufferBlocks is the size of one read from an input.
	mergeBufferBlocks = 32
	// A merge may process mergeKeysPerPut keys for each Put, or else minMergeKeysPerSecond. It then ends just
	// before the next merge of its size is due, and is no burst on the disk. Above relaxedRunCount runs,
	// each of which a lookup probes, both rates rise with the square of the run count.
	mergeKeysPerPut       = 1.25
	minMergeKeysPerSecond = 100_000
	relaxedRunCount       = 16
	mergePollInterval     = 5 * time.Millisecond
	// overdueRunCount is the run count above which merges get more of a congested disk. A lookup probes every run.
	overdueRunCount = 28
	// While the filters do not fit in memory, the disk reads of lookups are proportional to the number of large
	// runs, so a run with 1/largeRunDivisor of the keys is merged as soon as that doubles it.
	largeRunDivisor = 32
	// mergeRetryDelay follows a merge that lacked disk space, and a merge or a load of filters whose read failed.
	mergeRetryDelay = 10 * time.Second
)

// mergeState is the part of Index that schedules merges.
type mergeState struct {
	mergeCount        int
	planningScheduled bool
}

func (x *Index) scheduleMergePlanning() {
	if x.planningScheduled {
		return
	}
	x.planningScheduled = true
	x.loop.Post(func() {
		x.planningScheduled = false
		if !x.closed {
			x.planMerges()
		}
	})
}

func (x *Index) planMerges() {
	for index := len(x.runs) - 1; index >= 0; index-- {
		if r := x.runs[index]; r.liveKeyCount == 0 && !r.merging {
			x.replaceRuns(index, index+1, nil, nil)
		}
	}
	totalKeyCount := x.GetStats().KeyCount
	for start := 0; start < len(x.runs) && x.mergeCount < maxConcurrentMerges; start++ {
		options := x.options
		if x.isMemoryShort && x.runs[start].liveKeyCount >= totalKeyCount/largeRunDivisor {
			options.MergeFanout = 2
		}
		if inputCount := chooseMergeInputCount(x.runs[start:], options); inputCount > 0 && x.hasRoomForMerge(x.runs[start:start+inputCount]) {
			x.startMerge(slices.Clone(x.runs[start : start+inputCount]))
		}
	}
	x.planErasure()
}

func countLiveKeys(runs []*run) (keyCount uint64) {
	for _, r := range runs {
		keyCount += r.liveKeyCount
	}
	return keyCount
}

func (x *Index) hasRoomForMerge(inputs []*run) bool {
	keyCount, similarCount := countLiveKeys(inputs), 0
	for _, b := range x.builds {
		if b.mergedKeyCount*similarSizeFactor >= keyCount && b.mergedKeyCount <= keyCount*similarSizeFactor {
			similarCount++
		}
	}
	return similarCount < maxSimilarMerges
}

// chooseMergeInputCount returns how many of the first runs to merge, or 0.
func chooseMergeInputCount(runs []*run, options Options) int {
	var totalKeyCount, largestKeyCount uint64
	inputCount, growthFactor := 0, uint64(options.MergeFanout)
	for _, r := range runs {
		if r.merging {
			break
		}
		if totalKeyCount+r.liveKeyCount > options.MaxRunKeys && inputCount > 0 || inputCount == maxMergeInputs {
			growthFactor = 2 // Waiting cannot add inputs.
			break
		}
		totalKeyCount, largestKeyCount = totalKeyCount+r.liveKeyCount, max(largestKeyCount, r.liveKeyCount)
		inputCount++
	}
	// A long merge leaves out the newest small runs, which could not be merged with each other meanwhile.
	for ; inputCount > 1 && runs[inputCount-1].liveKeyCount < largestKeyCount/maxMergeInputs; inputCount-- {
		totalKeyCount -= runs[inputCount-1].liveKeyCount
	}
	switch {
	case inputCount > 1 && totalKeyCount >= growthFactor*largestKeyCount:
		return inputCount
	case inputCount > 0 && 2*getSlotCount(runs[0].liveKeyCount) < uint64(runs[0].slotCount)-uint64(len(runs[0].sections)):
		return 1 // Over half of the run's slots are unused, apart from rounding.
	default:
		return 0
	}
}

func (x *Index) startMerge(inputs []*run) {
	source := &mergeSource{filesystem: x.filesystem, directory: x.directory, inputs: inputs, policies: x.policies.TakeSnapshot()}
	for _, r := range inputs {
		r.merging = true
		source.deadSections = append(source.deadSections, slices.Clone(r.deadSections))
	}
	x.mergeCount++
	b := &build{priority: ioscheduler.Maintenance, costBytes: 2 * stepBytes, mergedKeyCount: countLiveKeys(inputs)}
	lastTime, lastPutCount, allowedKeyCount := x.loop.Now(), x.putCount, 0.0
	b.scheduleStep = func(step func()) {
		now, urgency := x.loop.Now(), max(1, float64(len(x.runs))/relaxedRunCount)
		allowedKeyCount += urgency * urgency * max(mergeKeysPerPut*float64(x.putCount-lastPutCount), minMergeKeysPerSecond*(now-lastTime).Seconds())
		lastTime, lastPutCount = now, x.putCount
		if b.priority = ioscheduler.Maintenance; len(x.runs) > overdueRunCount {
			b.priority = ioscheduler.OverdueMerge
		}
		isDue := float64(b.writer.readKeyCount) <= allowedKeyCount || x.delaysErasure(inputs)
		if isPaused := x.options.IsSpaceReserved != nil && x.options.IsSpaceReserved(); isDue && !isPaused || x.closed {
			step()
		} else {
			x.loop.After(mergePollInterval, func() { b.scheduleStep(step) })
		}
	}
	b.done = func(output *run, err error) {
		x.mergeCount--
		switch {
		case err == nil:
			start := slices.Index(x.runs, inputs[0])
			x.replaceRuns(start, start+len(inputs), output, b.droppedLogs)
			if b.hasNarrowedFilters {
				x.expediteFilterPlan()
			}
		case vfs.IsNoSpace(err) || errors.Is(err, errReadFailed):
			x.postponeMerge(inputs)
		default:
			x.options.OnFatal(err)
		}
	}
	x.startBuild(b, source)
}

// postponeMerge keeps the oldest of inputs out of merges for mergeRetryDelay. Smaller merges of the others may fit.
func (x *Index) postponeMerge(inputs []*run) {
	for _, r := range inputs[1:] {
		r.merging = false
	}
	x.scheduleMergePlanning()
	x.loop.After(mergeRetryDelay, func() {
		inputs[0].merging = false
		x.scheduleMergePlanning()
	})
}

// mergeSource merges the live sections of runs, without the keys below the horizons.
type mergeSource struct {
	filesystem   vfs.FS
	directory    string
	inputs       []*run
	deadSections [][]bool // A copy for each input.
	policies     policySnapshot

	sectionInputs [][]mergeInput // For each section of the output, oldest first.
	mergingReader
}

type mergeInput struct {
	reader       *runReader
	sectionIndex int
	inputIndex   int
	logID        uint64
}

func (m *mergeSource) planSections() ([]section, error) {
	var inputs []mergeInput
	for inputIndex, r := range m.inputs {
		reader := newRunReader(r, min(mergeBufferBlocks, r.blockCount))
		reader.readAheadEnd, inputs = r.blockCount, slices.Grow(inputs, len(r.sections))
		for index, dead := range m.deadSections[inputIndex] {
			if !dead {
				inputs = append(inputs, mergeInput{reader, index, inputIndex, r.sections[index].logID})
			}
		}
	}
	slices.SortFunc(inputs, func(a, b mergeInput) int { return cmp.Or(cmp.Compare(a.logID, b.logID), a.inputIndex-b.inputIndex) })
	var sections []section
	var outputBytes uint64
	for len(inputs) > 0 {
		merged, count := section{bounds: emptyBounds, logID: inputs[0].logID}, 0
		for ; count < len(inputs) && inputs[count].logID == merged.logID; count++ {
			s := &inputs[count].reader.run.sections[inputs[count].sectionIndex]
			merged.includeBounds(&s.bounds)
			merged.keyCount += s.keyCount
		}
		if policy := m.policies.Find(merged.logID); policy != nil {
			merged.minTime = max(merged.minTime, policy.horizon) // A live section has maxTime >= horizon.
		}
		outputBytes += uint64(merged.keyCount) * maxEntryBytes
		sections, m.sectionInputs, inputs = append(sections, merged), append(m.sectionInputs, inputs[:count]), inputs[count:]
	}
	return sections, m.checkFreeSpace(outputBytes)
}

func (m *mergeSource) getDistribution(sectionIndex int) distribution {
	inputs := m.sectionInputs[sectionIndex]
	if !slices.ContainsFunc(inputs, func(input mergeInput) bool { return input.reader.run.spans[uint32(input.sectionIndex)] != nil }) {
		return nil
	}
	parts := make([]distribution, len(inputs))
	for index, input := range inputs {
		parts[index] = input.reader.run.getDistribution(input.sectionIndex)
	}
	return sumDistributions(parts)
}

// checkFreeSpace refuses a merge that could take over half of the free space from the WAL.
func (m *mergeSource) checkFreeSpace(outputBytes uint64) error {
	freeBytes, _, err := m.filesystem.GetSpace(m.directory)
	if err == nil && outputBytes > freeBytes/2 {
		err = syscall.ENOSPC
	}
	if err != nil {
		return fmt.Errorf("check space for a key index merge of %d bytes: %w", outputBytes, err)
	}
	return nil
}

func (m *mergeSource) startSection(index int) error {
	for _, input := range m.sectionInputs[index] {
		input.reader.seekSection(input.sectionIndex)
		if err := m.addReader(input.reader); err != nil {
			return err
		}
	}
	return nil
}
