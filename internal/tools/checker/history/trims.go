package history

import "sort"

// getObservedStart returns the log's start offset, if the response states it.
func (o *Operation) getObservedStart() (startOffset uint64, ok bool) {
	return o.StartOffset, (o.Kind == Read || o.Kind == Trim) && o.Outcome == Succeeded || o.Reason == "OFFSET_TRIMMED"
}

// checkTrims verifies that the start offset never decreases, and advances exactly as far as trims ask.
func (l *tenantLog) checkTrims() {
	trims := filterOperations(l.operations, func(o *Operation) bool { return o.Kind == Trim && o.Outcome != Refused })
	l.trims = trims
	var advances []*Operation // The responses that raised the highest known start offset.
	var highestStart uint64
	for _, o := range l.operations {
		startOffset, ok := o.getObservedStart()
		if !ok {
			continue
		}
		isRequested := startOffset == 0
		for index := len(trims) - 1; index >= 0 && !isRequested; index-- {
			isRequested = trims[index].Start < o.End && l.findBoundary(trims[index].Offset) == startOffset
		}
		if !isRequested {
			l.addViolation(CheckTrim, listOperations(o), "start_offset %d is not the append boundary of any trim", startOffset)
		}
		if o.Kind == Trim && startOffset < l.findBoundary(o.Offset) {
			l.addViolation(CheckTrim, listOperations(o), "start_offset is %d, expected at least %d", startOffset, l.findBoundary(o.Offset))
		}
		// A tail is not linearizable, so it may report an older start offset.
		count := sort.Search(len(advances), func(index int) bool { return advances[index].End >= o.Start })
		if count > 0 && o.Kind != Tail && startOffset < advances[count-1].StartOffset {
			l.addViolation(CheckTrim, listOperations(advances[count-1], o), "start_offset decreased to %d", startOffset)
		}
		if startOffset > highestStart {
			highestStart, advances = startOffset, append(advances, o)
		}
	}
}
