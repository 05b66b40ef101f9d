package tenantlimit

import fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"

// traceDecoding ends the first phase of the append's Trace, if it has one.
func (r *Append) traceDecoding() {
	if r.Trace != nil {
		r.Trace.DecodeUs = fairlogv1.ToMicroseconds(ReadClock() - r.arrivalTime)
	}
}

// FinishTrace ends the last phase of a stored append's Trace, and returns it. That may be nil.
func (r *Append) FinishTrace() *fairlogv1.AppendTrace {
	if r.Trace != nil {
		r.Trace.ResultUs = fairlogv1.ToMicroseconds(ReadClock() - r.arrivalTime - r.Trace.SumPhases())
	}
	return r.Trace
}
