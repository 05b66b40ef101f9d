package history

import (
	"slices"
	"strings"
)

// The messages of the Fault operations between which a recovered group can have one voter.
const (
	QuorumLossMessage = "lose the quorum"
	RefillMessage     = "the recovered groups are refilled"
)

// checkResponses applies the rules that need only one operation.
func (l *tenantLog) checkResponses() {
	for _, operation := range l.operations {
		if operation.Kind == Replica {
			continue
		}
		evidence := listOperations(operation)
		if duration := operation.End - operation.Start; operation.Timeout > 0 && duration > operation.Timeout+maxTimeoutOverrun {
			l.addViolation(CheckRefusal, evidence, "the call took %v with a timeout of %v", duration, operation.Timeout)
		}
		switch {
		case operation.Outcome != Succeeded:
			if !l.isFailureExpected(operation) {
				l.addViolation(CheckResponse, evidence, "a valid %s failed with reason %q", operation.Kind, operation.Reason)
			}
			if operation.isRefusedWith("THROTTLED") && operation.RetryAfter <= 0 {
				l.addViolation(CheckRefusal, evidence, "THROTTLED has no retry_after")
			}
		case operation.Kind == Append && operation.StoredCount != operation.RecordCount:
			l.addViolation(CheckAtomicity, evidence, "record_count is %d, expected %d", operation.StoredCount, operation.RecordCount)
		case operation.Kind == Resolve && operation.KeyState != "STORED" && (operation.KeyState != "NOT_STORED" || operation.IssuedToken == 0),
			operation.Kind == Lookup && operation.KeyState != "STORED" && operation.KeyState != "NOT_FOUND":
			l.addViolation(CheckResponse, evidence, "%s returned state=%q and fence_token=%d", operation.Kind, operation.KeyState, operation.IssuedToken)
		case operation.Kind == Read || operation.Kind == Tail:
			l.checkRecords(operation)
		}
	}
}

func (o *Operation) isRefusedWith(reason string) bool {
	return o.Outcome == Refused && o.Reason == reason
}

// isFailureExpected reports whether a fault or the log's state can explain the failure of a valid request.
func (l *tenantLog) isFailureExpected(o *Operation) bool {
	switch o.Reason {
	case "THROTTLED", "NOT_LEADER", "UNAVAILABLE", "TENANT_MOVING", "TIMEOUT", "LEADERSHIP_LOST", "CONNECTION_LOST":
		return o.Kind != Tail // The SDK resumes a tail after each of these.
	case "DISK_FULL", "KEY_CONFLICT", "KEY_FENCED":
		return o.Kind == Append
	case "FAILED_PRECONDITION": // Of a recovered group before its refill.
		return (o.Kind == Append || o.Kind == Resolve || o.Kind == Trim || o.Kind == PutConsumer || o.Kind == DeleteConsumer) && strings.Contains(o.Message, "has one voter after a recovery") &&
			l.overlapsRecovery(o)
	case "OFFSET_MISMATCH":
		return o.ExpectedOffset != nil && (o.Outcome == Unknown || *o.ExpectedOffset != o.EndOffset)
	case "VERSION_MISMATCH":
		return len(o.ExpectedVersions) > 0
	case "POSITION_DISCARDED": // Of a retry after a recovery. The checker repeats a refused request with the epoch.
		return (o.ExpectedOffset != nil || o.Kind == Trim || o.Kind == PutConsumer) && o.Outcome == Unknown
	case "GENERATION_MISMATCH":
		return o.Kind == PutConsumer || o.Kind == DeleteConsumer
	case "NOT_EXISTS":
		return o.Kind == GetConsumer || o.Kind == DeleteConsumer
	case "PREDECESSOR_MISSING":
		return o.AfterKey != 0
	case "OFFSET_TRIMMED":
		return (o.Kind == Read || o.Kind == Tail) && o.Offset < o.StartOffset || o.Kind == ReadStream
	case "OFFSET_OUT_OF_RANGE":
		return (o.Kind == Read || o.Kind == Trim || o.Kind == PutConsumer) && o.Offset > o.EndOffset
	default:
		return false
	}
}

// checkRecords verifies that a response continues at the requested offset and consists of whole appends.
func (l *tenantLog) checkRecords(operation *Operation) {
	evidence := listOperations(operation)
	nextOffset, dataBytes := operation.Offset, 0
	for index, run := range operation.Runs {
		if run.Offset != nextOffset {
			l.addViolation(CheckTotalOrder, evidence, "a record has offset %d, expected %d", run.Offset, nextOffset)
		}
		nextOffset, dataBytes = run.Offset+uint64(run.Count), dataBytes+run.DataBytes
		if nextOffset != run.AppendFirstOffset+uint64(run.AppendRecordCount) || index > 0 && run.Offset != run.AppendFirstOffset {
			l.addViolation(CheckAtomicity, evidence, "the response has only part of the append in %+v", run)
		}
		if run.Key == 0 || run.Payload == 0 {
			l.addViolation(CheckDurability, evidence, "no client sent the key, data or headers of %+v", run)
		}
	}
	if operation.NextOffset != nextOffset {
		l.addViolation(CheckResponse, evidence, "next_offset is %d, expected %d", operation.NextOffset, nextOffset)
	}
	if operation.MaxBytes > 0 && len(operation.Runs) > 1 && dataBytes > int(operation.MaxBytes) {
		l.addViolation(CheckResponse, evidence, "several appends have %d bytes, above max_bytes=%d", dataBytes, operation.MaxBytes)
	}
	if operation.Kind == Read && (operation.Offset < operation.StartOffset || nextOffset > operation.EndOffset ||
		len(operation.Runs) == 0 && operation.Offset != operation.EndOffset) {
		l.addViolation(CheckResponse, evidence, "offsets %d to %d contradict start_offset=%d and end_offset=%d",
			operation.Offset, nextOffset, operation.StartOffset, operation.EndOffset)
	}
}

// overlapsRecovery reports whether a part of o lies between a QuorumLossMessage and the next RefillMessage.
func (l *tenantLog) overlapsRecovery(o *Operation) bool {
	for _, fault := range slices.Backward(l.faults) {
		switch {
		case fault.Message == QuorumLossMessage && fault.Start <= o.End:
			return true
		case fault.Message == RefillMessage && fault.Start < o.Start:
			return false
		}
	}
	return false
}
