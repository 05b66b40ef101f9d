package history

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

// testHistory is a history whose operations have names.
type testHistory map[string]*Operation

func (h testHistory) listOperations() []*Operation {
	var operations []*Operation
	for _, operation := range h {
		if operation.Kind != Rest && operation.Kind != Error {
			operation.Tenant = "payments"
		}
		operations = append(operations, operation)
	}
	return operations
}

// add adds operation with the interval from start to start+5.
func (h testHistory) add(name string, start time.Duration, operation Operation) {
	operation.Start, operation.End = start, start+5
	h[name] = &operation
}

func makeStored(firstOffset uint64, recordCount uint32) Response {
	return Response{Outcome: Succeeded, FirstOffset: firstOffset, StoredCount: recordCount}
}

func makeKeyStored(firstOffset uint64, recordCount uint32) Response {
	return Response{Outcome: Succeeded, KeyState: "STORED", FirstOffset: firstOffset, StoredCount: recordCount}
}

func makeRun(key, offset uint64, count uint32) RecordRun {
	return RecordRun{Offset: offset, Count: count, DataBytes: 100, Key: key, Payload: 10 * key, CommitTime: int64(1000 + key), AppendFirstOffset: offset, AppendRecordCount: count}
}

func makePage(startOffset, endOffset uint64, runs ...RecordRun) Response {
	return Response{Outcome: Succeeded, StartOffset: startOffset, EndOffset: endOffset, NextOffset: endOffset, Runs: runs}
}

// makeValidHistory stores key 1 at offsets 0 and 1, and keys 2, 3 and 4 at the offsets 2, 3 and 4. Key 5 is not stored.
func makeValidHistory() testHistory {
	h := testHistory{}
	notFound, timeout := Response{Outcome: Succeeded, KeyState: "NOT_FOUND"}, Response{Outcome: Unknown, Reason: "TIMEOUT"}
	h.add("append1", 10, Operation{Kind: Append, Key: 1, Payload: 10, RecordCount: 2, Response: makeStored(0, 2)})
	h.add("retry1", 20, Operation{Kind: Append, Key: 1, Payload: 10, RecordCount: 2, Response: makeStored(0, 2)})
	h["retry1"].IsDuplicate = true
	h.add("conflict1", 30, Operation{Kind: Append, Key: 1, Payload: 11, RecordCount: 1, Response: Response{Outcome: Conflict, Reason: "KEY_CONFLICT", StoredCount: 2}})
	h.add("read1", 40, Operation{Kind: Read, Response: makePage(0, 2, makeRun(1, 0, 2))})
	h.add("mismatch2", 50, Operation{Kind: Append, Key: 2, Payload: 20, RecordCount: 1, ExpectedOffset: new(uint64(1)),
		Response: Response{Outcome: Refused, Reason: "OFFSET_MISMATCH", EndOffset: 2}})
	h.add("append2", 60, Operation{Kind: Append, Key: 2, Payload: 20, RecordCount: 1, ExpectedOffset: new(uint64(2)), Response: makeStored(2, 1)})
	h.add("append3", 70, Operation{Kind: Append, Key: 3, Payload: 30, RecordCount: 1, AfterKey: 2, Response: timeout})
	h.add("lookup3", 80, Operation{Kind: Lookup, Key: 3, Response: notFound})
	h.add("read3", 90, Operation{Kind: Read, Offset: 3, Response: makePage(0, 4, makeRun(3, 3, 1))})
	h.add("late4", 100, Operation{Kind: Append, Key: 4, Payload: 41, RecordCount: 1, Response: timeout})
	h.add("fence4", 110, Operation{Kind: Resolve, Key: 4, Response: Response{Outcome: Succeeded, KeyState: "NOT_STORED", IssuedToken: 7}})
	h.add("refence4", 120, Operation{Kind: Resolve, Key: 4, Response: Response{Outcome: Succeeded, KeyState: "NOT_STORED", IssuedToken: 8}})
	h.add("fenced4", 130, Operation{Kind: Append, Key: 4, Payload: 42, RecordCount: 1, FenceToken: 7, Response: Response{Outcome: Refused, Reason: "KEY_FENCED"}})
	h.add("append4", 140, Operation{Kind: Append, Key: 4, Payload: 40, RecordCount: 1, FenceToken: 8, Response: makeStored(4, 1)})
	h.add("throttled5", 150, Operation{Kind: Append, Key: 5, Payload: 50, RecordCount: 1, Timeout: 5, Response: Response{Outcome: Refused, Reason: "THROTTLED", RetryAfter: 1}})
	h.add("tail", 160, Operation{Kind: Tail, Response: makePage(0, 5, makeRun(1, 0, 2), makeRun(2, 2, 1), makeRun(3, 3, 1), makeRun(4, 4, 1))})
	h.add("trim", 170, Operation{Kind: Trim, Offset: 2, Response: Response{Outcome: Succeeded, StartOffset: 2}})
	h.add("trimmed", 180, Operation{Kind: Read, Offset: 1, Response: Response{Outcome: Refused, Reason: "OFFSET_TRIMMED", StartOffset: 2}})
	h.add("replica", 190, Operation{Kind: Replica, NodeID: 1})
	h.add("finalRead", 200, Operation{Kind: Read, NodeID: 1, IsFinal: true, Offset: 2, Response: makePage(2, 5, makeRun(2, 2, 1), makeRun(3, 3, 1), makeRun(4, 4, 1))})
	for index, response := range []Response{makeKeyStored(0, 2), makeKeyStored(2, 1), makeKeyStored(3, 1), makeKeyStored(4, 1), notFound} {
		h.add("final"+string(rune('1'+index)), 210, Operation{Kind: Lookup, NodeID: 1, IsFinal: true, Key: uint64(index + 1), Response: response})
	}
	h.add("rest", 220, Operation{Kind: Rest, NodeID: 1})
	return h
}

func TestValidHistoryPasses(t *testing.T) {
	if report := Check(makeValidHistory().listOperations()); len(report.Violations) > 0 {
		t.Fatalf("violations = %+v, expected none", report.Violations)
	}
}

func TestRefusalOfASingleVoterIsAcceptedOnlyBeforeTheRefill(t *testing.T) {
	const never = time.Hour
	for _, test := range []struct {
		lossDelay, refillDelay time.Duration // After the start of the refused call.
		isAccepted             bool
	}{{-2, never, true}, {-2, 1, true}, {1, never, true}, {-2, -1, false}, {never, 2 * never, false}} {
		h := makeValidHistory()
		refused := h["throttled5"]
		refused.Reason, refused.Message = "FAILED_PRECONDITION", "group 1 has one voter after a recovery"
		h.add("loss", refused.Start+test.lossDelay, Operation{Kind: Fault, Response: Response{Message: QuorumLossMessage}})
		h.add("refill", refused.Start+test.refillDelay, Operation{Kind: Fault, Response: Response{Message: RefillMessage}})
		if report := Check(h.listOperations()); (report.ViolationCounts[CheckResponse] == 0) != test.isAccepted {
			t.Errorf("violations of %+v = %+v", test, report.Violations)
		}
	}
}

func TestEachCheckFailsOnAlteredHistory(t *testing.T) {
	notFound := Response{Outcome: Succeeded, KeyState: "NOT_FOUND"}
	for _, test := range []struct {
		name, expectedCheck string
		alter               func(testHistory)
	}{
		{"acknowledged append is lost", CheckDurability, func(h testHistory) { h["finalRead"].Response = makePage(2, 4, makeRun(2, 2, 1), makeRun(3, 3, 1)) }},
		{"key is lost after a trim", CheckDurability, func(h testHistory) { h["final1"].Response = notFound }},
		{"record has other bytes", CheckDurability, func(h testHistory) { h["finalRead"].Runs[0].Payload = 0 }},
		{"two keys have one offset", CheckTotalOrder, func(h testHistory) { h["throttled5"].Response = makeStored(4, 1) }},
		{"log has a gap", CheckTotalOrder, func(h testHistory) { h["throttled5"].Response = makeStored(6, 1) }},
		{"tail skips an append", CheckTotalOrder, func(h testHistory) { h["tail"].Runs = slices.Delete(h["tail"].Runs, 1, 2) }},
		{"tail repeats an append", CheckTotalOrder, func(h testHistory) { h["tail"].Offset = 2 }},
		{"replicas differ in commit time", CheckTotalOrder, func(h testHistory) { h["finalRead"].Runs[2].CommitTime++ }},
		{"future commit time changes early", CheckTotalOrder, func(h testHistory) {
			h["finalRead"].Runs[2].CommitTime, h["finalRead"].Runs[2].IsFutureDated = 1e18, true
		}},
		{"commit time decreases", CheckTotalOrder, func(h testHistory) { h["finalRead"].Runs[2].CommitTime, h["tail"].Runs[3].CommitTime = 1, 1 }},
		{"read has half an append", CheckAtomicity, func(h testHistory) { h["read1"].Runs[0].Count, h["read1"].NextOffset = 1, 1 }},
		{"end offset is inside an append", CheckAtomicity, func(h testHistory) { h["mismatch2"].ExpectedOffset, h["mismatch2"].EndOffset = new(uint64(0)), 1 }},
		{"part of an append is acknowledged", CheckAtomicity, func(h testHistory) { h["append2"].RecordCount = 2 }},
		{"successor precedes its predecessor", CheckIssueOrder, func(h testHistory) { h["append3"].AfterKey = 4 }},
		{"successor of a refused append is stored", CheckIssueOrder, func(h testHistory) { h["append4"].AfterKey, h["append4"].IsPipelined = 5, true }},
		{"stored predecessor is reported missing", CheckIssueOrder, func(h testHistory) { h["throttled5"].AfterKey, h["throttled5"].Reason = 1, "PREDECESSOR_MISSING" }},
		{"retry is stored again", CheckIdempotency, func(h testHistory) { h["retry1"].FirstOffset = 5 }},
		{"retry is not marked as a duplicate", CheckIdempotency, func(h testHistory) { h["retry1"].IsDuplicate = false }},
		{"other records are acknowledged as a duplicate", CheckIdempotency, func(h testHistory) { h["retry1"].Payload = 11 }},
		{"expected offset is ignored", CheckExpectedOffset, func(h testHistory) { *h["append2"].ExpectedOffset = 1 }},
		{"read misses an acknowledged append", CheckLogLinearizable, func(h testHistory) { h["read1"].Response = makePage(0, 0) }},
		{"read misses what another read returned", CheckLogLinearizable, func(h testHistory) {
			h.add("stale", 100, Operation{Kind: Read, Offset: 3, Response: makePage(0, 3)})
		}},
		{"mismatch has a stale end offset", CheckLogLinearizable, func(h testHistory) { h["mismatch2"].EndOffset = 0 }},
		{"later append has a lower offset", CheckLogLinearizable, func(h testHistory) { h["append2"].Start, h["append2"].End = 146, 147 }},
		{"lookup misses a stored key", CheckKeyLinearizable, func(h testHistory) { h["lookup3"].Start, h["lookup3"].End = 100, 101 }},
		{"late attempt lands after the fence", CheckKeyLinearizable, func(h testHistory) {
			h["append4"].Response, h["late4"].Payload = Response{Outcome: Refused, Reason: "UNAVAILABLE"}, 40
		}},
		{"old fence token is accepted", CheckKeyLinearizable, func(h testHistory) { h["append4"].FenceToken = 7 }},
		{"newest fence token is refused", CheckKeyLinearizable, func(h testHistory) { h["fenced4"].FenceToken = 8 }},
		{"fence token is issued twice", CheckKeyLinearizable, func(h testHistory) { h["fence4"].IssuedToken = 8 }},
		{"equal records conflict", CheckKeyLinearizable, func(h testHistory) { h["conflict1"].Payload = 10 }},
		{"condition is checked before the key", CheckKeyLinearizable, func(h testHistory) {
			h["mismatch2"].Start, h["mismatch2"].End, h["mismatch2"].EndOffset = 66, 67, 3
		}},
		{"refused append is stored", CheckRefusal, func(h testHistory) { h["append3"].Outcome = Refused }},
		{"throttling has no hint", CheckRefusal, func(h testHistory) { h["throttled5"].RetryAfter = 0 }},
		{"call outlasts its timeout", CheckRefusal, func(h testHistory) { h["throttled5"].End = time.Minute }},
		{"tenant is not found", CheckResponse, func(h testHistory) { h["throttled5"].Reason = "TENANT_NOT_FOUND" }},
		{"new key has expired", CheckResponse, func(h testHistory) { h["lookup3"].KeyState = "EXPIRED" }},
		{"read exceeds its limit", CheckResponse, func(h testHistory) { h["finalRead"].MaxBytes = 150 }},
		{"next offset skips a record", CheckResponse, func(h testHistory) { h["tail"].NextOffset++ }},
		{"read below the end is empty", CheckResponse, func(h testHistory) { h["read1"].Runs, h["read1"].NextOffset = nil, 0 }},
		{"trim drops too much", CheckTrim, func(h testHistory) { h["trim"].Offset = 1 }},
		{"trim drops too little", CheckTrim, func(h testHistory) { h["trim"].Offset = 3 }},
		{"trimmed records return", CheckTrim, func(h testHistory) { h["finalRead"].StartOffset = 0 }},
		{"replica is not read", CheckReplicas, func(h testHistory) { h.add("replica2", 190, Operation{Kind: Replica, NodeID: 2}) }},
		{"comparison is missing", CheckReplicas, func(h testHistory) { delete(h, "replica") }},
		{"credit leaks", CheckCredit, func(h testHistory) { h["rest"].OutstandingBytes = 1 }},
		{"queue leaks", CheckCredit, func(h testHistory) { h["rest"].QueuedBytes = 1 }},
		{"report at rest is missing", CheckCredit, func(h testHistory) { delete(h, "rest") }},
		{"node crashes", CheckRecovery, func(h testHistory) { h.add("crash", 1, Operation{Kind: Error}) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := makeValidHistory()
			test.alter(h)
			if report := Check(h.listOperations()); report.ViolationCounts[test.expectedCheck] == 0 {
				t.Errorf("violation counts = %v, expected %s", report.ViolationCounts, test.expectedCheck)
			}
		})
	}
}

func TestStaleReadIsFoundAcrossWindows(t *testing.T) {
	const entryCount = 3 * windowEntryCount
	for _, endOffset := range []uint64{0, 1, windowEntryCount - 1, windowEntryCount, entryCount - 1, entryCount} {
		// Only the last append is acknowledged before the read.
		var operations []*Operation
		for offset := range uint64(entryCount) {
			operations = append(operations, &Operation{Kind: Append, Key: offset + 1, Payload: 1, RecordCount: 1, End: 100, Response: makeStored(offset, 1)})
		}
		operations[entryCount-1].End = 10
		operations = append(operations, &Operation{Kind: Read, Start: 20, End: 30, Offset: endOffset, Response: makePage(0, endOffset)})
		if actual, expected := Check(operations).ViolationCounts[CheckLogLinearizable] > 0, endOffset < entryCount; actual != expected {
			t.Errorf("violation for a read with end offset %d = %v, expected %v", endOffset, actual, expected)
		}
	}
}

func TestFileKeepsEveryField(t *testing.T) {
	expected := makeValidHistory().listOperations()
	var file bytes.Buffer
	if err := WriteOperations(&file, expected); err != nil {
		t.Fatal(err)
	}
	if actual, err := ReadOperations(&file); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("ReadOperations = %v, %v, expected %v", actual, err, expected)
	}
	if _, err := ReadOperations(strings.NewReader(`{"version": 2}`)); err == nil {
		t.Error("ReadOperations accepted version 2")
	}
}

func FuzzReadAndCheck(f *testing.F) {
	var file bytes.Buffer
	if err := WriteOperations(&file, makeValidHistory().listOperations()); err != nil {
		f.Fatal(err)
	}
	f.Add(file.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if operations, err := ReadOperations(bytes.NewReader(data)); err == nil {
			if report := Check(operations); (len(report.Violations) == 0) != (len(report.ViolationCounts) == 0) {
				t.Errorf("violations %v contradict their counts %v", report.Violations, report.ViolationCounts)
			}
		}
	})
}
