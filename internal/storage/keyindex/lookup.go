package keyindex

import (
	"errors"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

// ErrBusy means that a lookup of LoadBefore did not start in time.
var ErrBusy = errors.New("too many key lookups wait for the disk")

// Pacing selects the queue of a disk lookup. Each has its own jobs, so a paced lookup never delays an urgent one.
type Pacing uint8

const (
	// Urgent lookups do not wait for the disk's budget. They are for appends.
	Urgent Pacing = iota
	// Paced lookups get what the WAL leaves of that budget, like other cold reads.
	Paced
	pacingCount
)

// maxConcurrentLoads limits the jobs of one Pacing in all of a node's shards. It allows 40,000 reads a second that take 1.5 ms each.
const maxConcurrentLoads = 64

// maxLogConcurrentLoads limits those of one log, and so the reads that one tenant puts ahead of a WAL write.
const maxLogConcurrentLoads = maxConcurrentLoads / 4

// probe is a copy of the fields of a section that a lookup needs. A log's probes are contiguous in
// memory, and hold no pointer, so outdated ones do not keep a run alive.
type probe struct {
	greatestPrefix         Prefix // Of this section and the log's earlier ones.
	prefixes               prefixRange
	maxTime                int64
	firstSlot, slotCount   uint32
	runIndex, sectionIndex uint32
}

// candidate is a section that may hold a key.
type candidate struct {
	run          *run
	sectionIndex int
}

type loadRequest struct {
	logID uint64
	key   Key
	done  func(Value, bool, error)

	pacing        Pacing
	startDeadline time.Duration
}

// loadQueue has the loads of one Pacing.
type loadQueue struct {
	waitingLogs []*logLoads // Logs that may start a load, served round-robin.
	loadCount   int         // Running jobs.
	queuedCount int         // Loads that have not started.
}

// logLoads is one log's part of a loadQueue.
type logLoads struct {
	requests  []loadRequest // Waiting for a job.
	loadCount int           // Running.
	isWaiting bool          // In waitingLogs.
}

// lookupState is the part of Index that serves Get and Load.
type lookupState struct {
	// Scratch space of searchMemory.
	selectedProbes []selectedProbe
	matchedProbes  []*probe

	summarizedLogs  []*logState // Those whose FilterSnapshot has a summary.
	withdrawalCount uint64      // Calls of withdrawSummaries.

	loadQueues  [pacingCount]loadQueue
	idleReaders []*runReader
}

type selectedProbe struct {
	probe    *probe
	filter   *filter
	rowGroup int
}

func (x *Index) getProbes(logID uint64, log *logState) []probe {
	if log.probesVersion != x.runsVersion {
		x.updateProbes(logID, log)
	}
	return log.probes
}

// updateProbes replaces the probes of the runs that have changed, which are usually the newest few.
func (x *Index) updateProbes(logID uint64, log *logState) {
	firstRun := sort.Search(len(x.runs), func(index int) bool { return x.runs[index].stableVersion > log.probesVersion })
	probes := log.probes
	for len(probes) > 0 && int(probes[len(probes)-1].runIndex) >= firstRun {
		probes = probes[:len(probes)-1]
	}
	for runIndex := firstRun; runIndex < len(x.runs); runIndex++ {
		index, found := x.runs[runIndex].findLiveSection(logID)
		if !found {
			continue
		}
		s := &x.runs[runIndex].sections[index]
		greatest := s.prefixes.last
		if len(probes) > 0 && greatest.isBelow(probes[len(probes)-1].greatestPrefix) {
			greatest = probes[len(probes)-1].greatestPrefix
		}
		probes = append(probes, probe{greatest, s.prefixes, s.maxTime, s.firstSlot, s.slotCount, uint32(runIndex), uint32(index)})
	}
	log.probesVersion, log.probes = x.runsVersion, probes
}

// Get looks up a key in memory. If final is false, a run may hold the answer and the caller must use Load.
func (x *Index) Get(logID uint64, key Key) (value Value, found, final bool) {
	log := x.getLog(logID)
	log.lookupCount++
	value, found = x.searchMemory(logID, log, key)
	return value, found, len(x.matchedProbes) == 0
}

// selectProbes appends the sections that a lookup of key must check to selected.
func selectProbes(selected []selectedProbe, probes []probe, key *Key, findFilter func(probeIndex int) (_ *filter, slot uint32)) []selectedProbe {
	first := len(probes)
	for first > 0 && !probes[first-1].greatestPrefix.isBelow(key.Prefix) {
		first--
	}
	for index := first; index < len(probes); index++ {
		if p := &probes[index]; p.prefixes.overlaps(prefixRange{key.Prefix, key.Prefix}) {
			found, slot := findFilter(index)
			selected = append(selected, selectedProbe{p, found, getRowGroup(slot)})
		}
	}
	return selected
}

// prefetchFilters prefetches what keepMatches reads first.
func prefetchFilters(selected []selectedProbe) {
	for _, s := range selected {
		s.filter.prefetchGroup(s.rowGroup)
	}
}

// keepMatches removes the sections whose filter excludes hash.
func keepMatches(selected []selectedProbe, hash Hash) []selectedProbe {
	if len(selected) == 0 {
		return selected
	}
	var query filterQuery
	query.setHash(hash)
	return slices.DeleteFunc(selected, func(s selectedProbe) bool { return !s.filter.mayContain(s.rowGroup, &query) })
}

// searchMemory returns the key's value in the memtables, and sets matchedProbes to the sections that
// may override it, oldest first.
func (x *Index) searchMemory(logID uint64, log *logState, key Key) (value Value, found bool) {
	for _, table := range x.memtables {
		stored, _ := table.findEntry(logID, key.Hash)
		if stored != nil && stored.commitTime >= log.horizon && (!found || stored.commitTime > value.CommitTime) {
			value, found = stored.getValue(), true
		}
	}

	x.matchedProbes = x.matchedProbes[:0]
	if key.absentFrom != nil && key.absentFrom == log.filterSnapshot.summary.Load() {
		return value, found
	}
	probes := x.getProbes(logID, log)
	x.countRunSearch(log)
	x.selectedProbes = selectProbes(x.selectedProbes[:0], probes, &key, func(probeIndex int) (*filter, uint32) {
		p := &probes[probeIndex]
		r := x.runs[p.runIndex]
		slot := getSpanSlot(r.spans[p.sectionIndex], p.firstSlot, p.slotCount, key.Hash)
		return r.getFilter(slot), slot
	})
	prefetchFilters(x.selectedProbes)
	for _, s := range keepMatches(x.selectedProbes, key.Hash) {
		if !found || s.probe.maxTime >= value.CommitTime {
			x.matchedProbes = append(x.matchedProbes, s.probe)
		}
	}
	return value, found
}

// Load looks up a key in memory and on disk. The result covers every Put before the call. Reads are
// Urgent, and logs take turns. The caller bounds the number of its outstanding calls.
func (x *Index) Load(logID uint64, key Key, done func(value Value, found bool, err error)) {
	x.LoadBefore(math.MaxInt64, Urgent, logID, key, done)
}

// LoadBefore is Load, but fails with ErrBusy if the lookup is still queued at startDeadline. Under overload, the
// disk would otherwise read only for callers that have timed out.
func (x *Index) LoadBefore(startDeadline time.Duration, pacing Pacing, logID uint64, key Key, done func(Value, bool, error)) {
	queue, log := &x.loadQueues[pacing], &x.getLog(logID).loads[pacing]
	x.failLateLoads(queue, log) // This bounds the queue of a stalled disk.
	log.requests = append(log.requests, loadRequest{logID, key, done, pacing, startDeadline})
	queue.queuedCount++
	queue.scheduleLog(log)
	x.startLoads(queue)
}

// scheduleLog adds log to waitingLogs if it may start a load.
func (q *loadQueue) scheduleLog(log *logLoads) {
	if !log.isWaiting && len(log.requests) > 0 && log.loadCount < maxLogConcurrentLoads {
		log.isWaiting, q.waitingLogs = true, append(q.waitingLogs, log)
	}
}

func (x *Index) failLateLoads(queue *loadQueue, log *logLoads) {
	for len(log.requests) > 0 && log.requests[0].startDeadline <= x.loop.Now() {
		done := queue.takeLoad(log).done
		x.loop.Post(func() { done(Value{}, false, ErrBusy) })
	}
}

func (q *loadQueue) takeLoad(log *logLoads) loadRequest {
	q.queuedCount--
	request := log.requests[0]
	log.requests[0], log.requests = loadRequest{}, log.requests[1:]
	return request
}

// canStartLoad reports whether the shard is within its share of maxConcurrentLoads. While the node has room, a small
// share is raised, so that one log does not have all of it.
func (x *Index) canStartLoad(queue *loadQueue) bool {
	return queue.loadCount < max(maxConcurrentLoads/max(x.options.ShardCount, 1), 1) ||
		queue.loadCount <= maxLogConcurrentLoads && x.options.LoadCount.Load() < maxConcurrentLoads
}

func (x *Index) startLoads(queue *loadQueue) {
	for len(queue.waitingLogs) > 0 && x.canStartLoad(queue) {
		log := queue.waitingLogs[0]
		log.isWaiting, queue.waitingLogs = false, queue.waitingLogs[1:]
		if x.failLateLoads(queue, log); len(log.requests) == 0 {
			continue
		}
		x.startLoad(log, queue.takeLoad(log))
		queue.scheduleLog(log)
	}
}

// startLoad starts a load of owner, whose log may have been dropped.
func (x *Index) startLoad(owner *logLoads, request loadRequest) {
	queue, log := &x.loadQueues[request.pacing], x.getLog(request.logID)
	value, found := x.searchMemory(request.logID, log, request.key)
	candidates := x.acquireCandidates(x.matchedProbes)
	horizon, reader := log.horizon, x.takeReader()
	var err error
	x.options.LoadCount.Add(1)
	queue.loadCount++
	owner.loadCount++
	job := ioscheduler.Job{Cost: ioscheduler.Cost{Bytes: len(candidates) * searchBlocks * blockBytes, OperationCount: len(candidates)}}
	job.Work = func() {
		// Newest first, so that an older run wins a tie.
		for index := len(candidates) - 1; index >= 0 && err == nil; index-- {
			var stored Value
			var exists bool
			stored, exists, err = reader.findValue(candidates[index].run, candidates[index].sectionIndex, request.key.Hash)
			if exists && stored.CommitTime >= horizon && (!found || stored.CommitTime >= value.CommitTime) {
				value, found = stored, true
			}
		}
	}
	job.Done = func() {
		x.options.LoadCount.Add(-1)
		queue.loadCount--
		owner.loadCount--
		queue.scheduleLog(owner)
		x.idleReaders = append(x.idleReaders, reader)
		x.releaseCandidates(candidates)
		x.startLoads(queue)
		if err != nil {
			value, found = Value{}, false
		}
		request.done(value, found, err)
	}
	if request.pacing == Paced && len(candidates) > 0 {
		x.ioScheduler.Submit(ioscheduler.SmallRead, job)
	} else {
		x.ioScheduler.ChargeUrgent(job.Cost)
		x.loop.Go(job.Work, job.Done)
	}
}

func (x *Index) takeReader() *runReader {
	last := len(x.idleReaders) - 1
	if last < 0 {
		return newRunReader(nil, searchBlocks)
	}
	reader := x.idleReaders[last]
	x.idleReaders = x.idleReaders[:last]
	return reader
}

// acquireCandidates keeps the runs of probes readable until releaseCandidates.
func (x *Index) acquireCandidates(probes []*probe) []candidate {
	candidates := make([]candidate, len(probes))
	for index, p := range probes {
		candidates[index] = candidate{x.runs[p.runIndex], int(p.sectionIndex)}
		candidates[index].run.referenceCount++
	}
	return candidates
}

func (x *Index) releaseCandidates(candidates []candidate) {
	for _, c := range candidates {
		x.releaseRun(c.run)
	}
}
