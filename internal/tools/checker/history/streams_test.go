package history

import "testing"

// makeStreamHistory is makeValidHistory in which the keys 2 and 4 have streams.
func makeStreamHistory(t *testing.T) testHistory {
	const firstKey, secondKey = 2, 4
	h, stream := makeValidHistory(), GetStream(firstKey, 0)
	otherStream := GetStream(secondKey, 0)
	versions := map[uint64]uint64{firstKey: 1, secondKey: 1}
	if stream == otherStream {
		versions[secondKey] = 2
	}
	for _, o := range h {
		o.HasStreams = o.Kind == Append && versions[o.Key] != 0
		for index, run := range o.Runs {
			if version := versions[run.Key]; version != 0 {
				o.Runs[index].Positions = string(AppendPosition(nil, GetStream(run.Key, 0), version))
			}
		}
	}
	h["append2"].ExpectedVersions = map[uint64]uint64{stream: 0}
	h.add("mismatch5", 95, Operation{Kind: Append, Key: 5, Payload: 50, RecordCount: 1, ExpectedVersions: map[uint64]uint64{stream: 0},
		Response: Response{Outcome: Refused, Reason: "VERSION_MISMATCH", CurrentVersions: map[uint64]uint64{stream: 1}}})
	h.add("page", 95, Operation{Kind: ReadStream, Stream: stream, IsBackward: true,
		Response: Response{Outcome: Succeeded, Version: 1, EndOffset: 4, StreamRecords: []StreamRecord{{2, stream, 1, 20}}}})
	for name, key := range map[string]uint64{"finalStream2": firstKey, "finalStream4": secondKey} {
		version := versions[key]
		if stream == otherStream {
			version = 2
		}
		h.add(name, 210, Operation{Kind: ReadStream, NodeID: 1, IsFinal: true, Stream: GetStream(key, 0), FromVersion: version + 1,
			Response: Response{Outcome: Succeeded, Version: version, NextVersion: version + 1, EndOffset: 5}})
	}
	if report := Check(h.listOperations()); len(report.Violations) > 0 {
		t.Fatalf("violations = %+v, expected none", report.Violations)
	}
	return h
}

func TestStreamChecksFailOnAlteredHistory(t *testing.T) {
	stream := GetStream(2, 0)
	for _, test := range []struct {
		name, expectedCheck string
		alter               func(testHistory)
	}{
		{"a version repeats", CheckStreams, func(h testHistory) { h["tail"].Runs[1].Positions = string(AppendPosition(nil, stream, 0)) }},
		{"a record lacks its stream", CheckStreams, func(h testHistory) { h["finalRead"].Runs[0].Positions = "" }},
		{"a wrong expected version is accepted", CheckStreams, func(h testHistory) { h["append2"].ExpectedVersions[stream] = 1 }},
		{"the right version is refused", CheckStreams, func(h testHistory) { h["mismatch5"].ExpectedVersions[stream] = 1 }},
		{"current_versions is stale", CheckStreams, func(h testHistory) {
			h["mismatch5"].ExpectedVersions[stream], h["mismatch5"].CurrentVersions[stream] = 1, 0
		}},
		{"the version precedes the key", CheckKeyLinearizable, func(h testHistory) { h["mismatch5"].Key = 1 }},
		{"a page has an old version", CheckStreams, func(h testHistory) { h["page"].Version = 0 }},
		{"a page is stale", CheckLogLinearizable, func(h testHistory) { h["page"].Response = Response{Outcome: Succeeded, EndOffset: 2} }},
		{"a page lacks a record", CheckStreams, func(h testHistory) { h["page"].StreamRecords = nil }},
		{"a page has another record", CheckStreams, func(h testHistory) { h["page"].StreamRecords[0].Offset = 3 }},
		{"a replica lacks a stream", CheckReplicas, func(h testHistory) { delete(h, "finalStream2"); delete(h, "finalStream4") }},
	} {
		h := makeStreamHistory(t)
		if test.alter(h); Check(h.listOperations()).ViolationCounts[test.expectedCheck] == 0 {
			t.Errorf("%s: no violation of %s", test.name, test.expectedCheck)
		}
	}
}
