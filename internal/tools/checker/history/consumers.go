package history

import (
	"maps"
	"slices"
	"sort"
)

func (o *Operation) isConsumerCall() bool {
	return o.Kind == PutConsumer || o.Kind == GetConsumer || o.Kind == DeleteConsumer
}

// getObservedGeneration returns a generation that the consumer had at some moment of the call. 0 means that it was missing.
func (o *Operation) getObservedGeneration() (generation uint64, ok bool) {
	return o.Generation, o.Outcome == Succeeded || o.Reason == "GENERATION_MISMATCH" || o.Reason == "NOT_EXISTS"
}

// consumerHistory has the calls for one consumer, in the order of their ends. Generations order its states, so no search is needed.
type consumerHistory struct {
	*tenantLog
	calls []*Operation
	// Those that may have had an effect.
	puts, deletions []*Operation
}

// checkConsumers verifies that each consumer is a linearizable register whose generations rise.
func (l *tenantLog) checkConsumers() {
	histories := map[uint64]*consumerHistory{}
	for _, o := range filterOperations(l.operations, (*Operation).isConsumerCall) {
		if histories[o.Consumer] == nil {
			histories[o.Consumer] = &consumerHistory{tenantLog: l}
		}
		h := histories[o.Consumer]
		if h.calls = append(h.calls, o); o.Kind == PutConsumer && o.Outcome != Refused {
			h.puts = append(h.puts, o)
		} else if o.Kind == DeleteConsumer && o.Outcome != Refused {
			h.deletions = append(h.deletions, o)
		}
	}
	for _, consumer := range slices.Sorted(maps.Keys(histories)) {
		histories[consumer].checkStates()
		histories[consumer].checkOrder()
	}
}

// checkStates verifies that one put made each state, from the generation that it expected.
func (h *consumerHistory) checkStates() {
	witnesses, winners := map[uint64]*Operation{}, map[uint64]*Operation{}
	for _, o := range h.calls {
		if o.Outcome != Succeeded || o.Generation == 0 {
			continue
		}
		earlier := witnesses[o.Generation]
		if earlier != nil && (earlier.NextOffset != o.NextOffset || earlier.Kind == PutConsumer && o.Kind == PutConsumer && earlier.Payload != o.Payload) {
			h.addViolation(CheckConsumers, listOperations(earlier, o), "generation %d is that of two puts", o.Generation)
		}
		if earlier == nil || o.Kind == PutConsumer {
			witnesses[o.Generation] = o
		}
		if !slices.ContainsFunc(h.puts, func(put *Operation) bool {
			return put.Start < o.End && put.Offset == o.NextOffset && put.ExpectedGeneration < o.Generation && (o.Kind != PutConsumer || put == o)
		}) {
			h.addViolation(CheckConsumers, listOperations(o), "no put has stored offset %d with generation %d", o.NextOffset, o.Generation)
		}
		if o.NextOffset > o.EndOffset || o.Lag != o.EndOffset-o.NextOffset {
			h.addViolation(CheckConsumers, listOperations(o), "lag is %d at offset %d of a log that ends at %d", o.Lag, o.NextOffset, o.EndOffset)
		}
	}
	generations := slices.Sorted(maps.Keys(witnesses))
	for _, o := range slices.Concat(h.puts, h.deletions) {
		if o.Outcome != Succeeded || o.ExpectedGeneration == 0 {
			continue
		}
		if rival := winners[o.ExpectedGeneration]; rival != nil && (rival.Kind != PutConsumer || rival.Payload != o.Payload || rival.Generation != o.Generation) {
			h.addViolation(CheckConsumers, listOperations(rival, o), "two changes have replaced generation %d", o.ExpectedGeneration)
		}
		winners[o.ExpectedGeneration] = o
		if index, _ := slices.BinarySearch(generations, o.ExpectedGeneration+1); index < len(generations) && generations[index] < o.Generation {
			h.addViolation(CheckConsumers, listOperations(witnesses[generations[index]], o), "a put has expected generation %d after %d", o.ExpectedGeneration, generations[index])
		}
	}
}

// checkOrder verifies that no call observes a state older than one that an earlier call has returned.
func (h *consumerHistory) checkOrder() {
	type bound struct {
		witness       *Operation
		minGeneration uint64 // Of a consumer that exists.
		isExisting    bool
	}
	bounds := []bound{{}}
	for _, o := range h.calls {
		generation, ok := o.getObservedGeneration()
		if !ok {
			continue
		}
		earlier := bounds[sort.Search(len(bounds)-1, func(index int) bool { return bounds[index+1].witness.End >= o.Start })]
		isStored := o.Outcome == Succeeded && o.Kind != GetConsumer
		// A repeated put can return the state that an earlier attempt has stored.
		needsMissing := generation == 0 && !isStored || isStored && o.Kind == PutConsumer && o.ExpectedGeneration == 0 && generation > earlier.minGeneration
		switch {
		case o.Reason == "GENERATION_MISMATCH" && generation == o.ExpectedGeneration:
			h.addViolation(CheckConsumers, listOperations(o), "the mismatch has the expected generation")
		case generation != 0 && generation < earlier.minGeneration,
			isStored && o.ExpectedGeneration != 0 && o.ExpectedGeneration < earlier.minGeneration && generation != earlier.minGeneration:
			h.addViolation(CheckConsumers, listOperations(earlier.witness, o), "the call has observed a generation below %d", earlier.minGeneration)
		case needsMissing && earlier.isExisting && !h.mayBeDeleted(earlier.witness, o):
			h.addViolation(CheckConsumers, listOperations(earlier.witness, o), "the consumer is missing without a deletion")
		}
		next := bound{o, generation, true}
		if isStored && o.Kind == DeleteConsumer {
			next = bound{o, max(o.ExpectedGeneration, earlier.minGeneration) + 1, false}
			if o.ExpectedGeneration == 0 && !earlier.isExisting {
				next.minGeneration = earlier.minGeneration
			}
		}
		if next.minGeneration > bounds[len(bounds)-1].minGeneration || next.isExisting && next.minGeneration == bounds[len(bounds)-1].minGeneration && generation != 0 {
			bounds = append(bounds, next)
		}
	}
}

// mayBeDeleted reports whether a deletion can have followed the state that witness has observed, before the end of o.
func (h *consumerHistory) mayBeDeleted(witness, o *Operation) bool {
	return slices.ContainsFunc(h.deletions, func(deletion *Operation) bool {
		return deletion.Start < o.End && (deletion.Outcome == Unknown || deletion.End > witness.Start) &&
			(deletion.ExpectedGeneration == 0 || deletion.ExpectedGeneration >= witness.Generation)
	})
}
