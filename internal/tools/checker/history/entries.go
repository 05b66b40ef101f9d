package history

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"
)

// tenantLog checks the operations of one tenant.
type tenantLog struct {
	*Report
	tenant     string
	operations []*Operation // In the order of End.
	faults     []*Operation // Of the whole history, in the same order.
	// mayCorrectDates is set if the history is long enough for the cluster to correct future commit times.
	mayCorrectDates bool

	operationsByKey map[uint64][]*Operation
	entriesByKey    map[uint64]*entry
	entries         []*entry                   // In the order of firstOffset.
	trims           []*Operation               // Those that can have had an effect.
	streams         map[uint64][]streamVersion // From version 1 on.
}

// entry is a stored append, as the responses describe it.
type entry struct {
	key, firstOffset uint64
	recordCount      uint32
	payload          uint64 // 0 if no response shows it.
	commitTime       int64  // 0 if no response shows it.

	source *Operation // The first response that names the entry.
	// witness is the first response that proves this entry or a later one to be committed.
	witness *Operation
	// sentTime is the start of the first call that can have stored the entry.
	sentTime   time.Duration
	origins    []*Operation // The calls that can have stored it.
	hasStreams bool
}

func (e *entry) getEndOffset() uint64 { return e.firstOffset + uint64(e.recordCount) }

// getObservedEnd returns the log's end offset, if the response states it.
func (o *Operation) getObservedEnd() (endOffset uint64, ok bool) {
	return o.EndOffset, (o.Kind == Read || o.Kind == ReadStream || o.Kind == GetConsumer) && o.Outcome == Succeeded || o.isRefusedWith("OFFSET_MISMATCH") || o.isRefusedWith("OFFSET_OUT_OF_RANGE")
}

// reconstructEntries merges what all responses state about stored appends, and reports contradictions.
func (l *tenantLog) reconstructEntries() {
	l.operationsByKey, l.entriesByKey = map[uint64][]*Operation{}, map[uint64]*entry{}
	for _, o := range l.operations {
		if o.Key != 0 {
			l.operationsByKey[o.Key] = append(l.operationsByKey[o.Key], o)
		}
		if o.Kind == Append && o.Outcome == Succeeded {
			l.mergeEntry(entry{key: o.Key, firstOffset: o.FirstOffset, recordCount: o.StoredCount, payload: o.Payload, source: o})
		} else if o.Outcome == Conflict || o.KeyState == "STORED" {
			l.mergeEntry(entry{key: o.Key, firstOffset: o.FirstOffset, recordCount: o.StoredCount, source: o})
		}
		for _, run := range o.Runs {
			if run.IsFutureDated && l.mayCorrectDates {
				run.CommitTime = 0
			}
			l.mergeEntry(entry{key: run.Key, firstOffset: run.AppendFirstOffset, recordCount: run.AppendRecordCount,
				payload: run.Payload, commitTime: run.CommitTime, source: o})
		}
	}
	l.entries = slices.SortedFunc(maps.Values(l.entriesByKey), func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.firstOffset, b.firstOffset), cmp.Compare(a.key, b.key))
	})
	for _, o := range l.operations {
		if endOffset, ok := o.getObservedEnd(); ok {
			if count := l.countEntriesBelow(endOffset); count > 0 {
				l.entries[count-1].addWitness(o)
			}
		}
	}
	for index := len(l.entries) - 1; index > 0; index-- {
		l.entries[index-1].addWitness(l.entries[index].witness)
	}
}

func (e *entry) addWitness(operation *Operation) {
	if operation.End < e.witness.End {
		e.witness = operation
	}
}

// countEntriesBelow returns the number of entries that start below offset.
func (l *tenantLog) countEntriesBelow(offset uint64) int {
	return sort.Search(len(l.entries), func(index int) bool { return l.entries[index].firstOffset >= offset })
}

// findBoundary returns the highest append boundary at or below offset.
func (l *tenantLog) findBoundary(offset uint64) uint64 {
	count := l.countEntriesBelow(offset)
	if count == 0 {
		return 0
	}
	if last := l.entries[count-1]; last.getEndOffset() > offset {
		return last.firstOffset
	}
	return l.entries[count-1].getEndOffset()
}

func (l *tenantLog) mergeEntry(stated entry) {
	known := l.entriesByKey[stated.key]
	if known == nil {
		stated.witness = stated.source
		l.entriesByKey[stated.key] = &stated
		return
	}
	evidence := listOperations(known.source, stated.source)
	known.payload, known.commitTime = cmp.Or(known.payload, stated.payload), cmp.Or(known.commitTime, stated.commitTime)
	switch {
	case known.firstOffset != stated.firstOffset:
		l.addViolation(CheckIdempotency, evidence, "key %d is stored at offsets %d and %d", known.key, known.firstOffset, stated.firstOffset)
	case known.recordCount != stated.recordCount || stated.payload != 0 && known.payload != stated.payload:
		l.addViolation(CheckIdempotency, evidence, "key %d is stored with two different payloads", known.key)
	case stated.commitTime != 0 && known.commitTime != stated.commitTime:
		l.addViolation(CheckTotalOrder, evidence, "key %d has the commit times %d and %d", known.key, known.commitTime, stated.commitTime)
	}
}

// checkEntries verifies that the entries form one gap-free log, and that a call accounts for each of them.
func (l *tenantLog) checkEntries() {
	var previous, previousTimed *entry
	for _, e := range l.entries {
		if previous == nil && e.firstOffset != 0 {
			l.addViolation(CheckTotalOrder, listOperations(e.source), "the first append has offset %d, expected 0", e.firstOffset)
		} else if previous != nil && e.firstOffset != previous.getEndOffset() {
			l.addViolation(CheckTotalOrder, listOperations(previous.source, e.source),
				"key %d has offset %d, but key %d before it ends at %d", e.key, e.firstOffset, previous.key, previous.getEndOffset())
		}
		if previous = e; e.commitTime != 0 {
			if previousTimed != nil && e.commitTime < previousTimed.commitTime {
				l.addViolation(CheckTotalOrder, listOperations(e.source), "the commit time decreases at offset %d", e.firstOffset)
			}
			previousTimed = e
		}
		l.checkOrigin(e)
	}
	for _, o := range l.operations {
		predecessor := l.entriesByKey[o.AfterKey]
		if o.isRefusedWith("PREDECESSOR_MISSING") && !o.IsPipelined && predecessor != nil && predecessor.witness.End < o.Start {
			l.addViolation(CheckIssueOrder, listOperations(predecessor.witness, o), "after_key %d was stored before PREDECESSOR_MISSING", o.AfterKey)
		}
	}
}

// checkOrigin finds the calls that can have stored e, and verifies their conditions.
func (l *tenantLog) checkOrigin(e *entry) {
	calls := l.operationsByKey[e.key]
	origins := filterOperations(calls, func(o *Operation) bool { return o.Kind == Append && o.Outcome == Succeeded && !o.IsDuplicate })
	if len(origins) > 1 {
		l.addViolation(CheckIdempotency, origins, "%d calls stored key %d, and none is marked as a duplicate", len(origins), e.key)
	}
	if len(origins) == 0 {
		origins = filterOperations(calls, func(o *Operation) bool {
			return o.Kind == Append && (o.Outcome == Unknown || o.IsDuplicate && o.MayRetry) &&
				o.RecordCount == e.recordCount && cmp.Or(e.payload, o.Payload) == o.Payload
		})
	}
	if len(origins) == 0 {
		l.addViolation(CheckRefusal, append(listOperations(e.source), calls...), "key %d is stored, but each call with its payload was refused", e.key)
		return
	}
	e.origins = origins
	e.sentTime = slices.MinFunc(origins, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) }).Start
	evidence := append(listOperations(e.source), origins...)
	if !slices.ContainsFunc(origins, func(o *Operation) bool { return o.ExpectedOffset == nil || *o.ExpectedOffset == e.firstOffset }) {
		l.addViolation(CheckExpectedOffset, evidence, "key %d is stored at offset %d, which is not its expected_offset", e.key, e.firstOffset)
	}
	if !slices.ContainsFunc(origins, func(o *Operation) bool {
		predecessor := l.entriesByKey[o.AfterKey]
		return o.AfterKey == 0 || predecessor != nil && predecessor.firstOffset < e.firstOffset
	}) {
		l.addViolation(CheckIssueOrder, evidence, "key %d is stored, but its predecessor %d is not stored before it", e.key, origins[0].AfterKey)
	}
}

func filterOperations(operations []*Operation, isSelected func(*Operation) bool) []*Operation {
	var selected []*Operation
	for _, operation := range operations {
		if isSelected(operation) {
			selected = append(selected, operation)
		}
	}
	return selected
}
