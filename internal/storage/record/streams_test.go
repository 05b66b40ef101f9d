package record

import (
	"maps"
	"slices"
	"testing"
)

func TestStreamsAndHeadersSurviveARoundTrip(t *testing.T) {
	for _, headers := range []map[string]string{nil, {"": "", "type": "\xff\x01"}} {
		ranges := []StreamRange{{Name: []byte("a"), FirstVersion: 7}, {Name: []byte("b"), FirstVersion: 1}}
		stored := Append{RecordCount: 3, Headers: AppendStreams(EncodeHeaders(headers), ranges, []byte{0, 1, 0}, true)}
		if actual, expected := stored.ListStreamPositions(), []StreamPosition{{"a", 7}, {"b", 1}, {"a", 8}}; !slices.Equal(actual, expected) {
			t.Errorf("positions = %v, expected %v", actual, expected)
		}
		if actual := DecodeHeaders(stored.Headers); !maps.Equal(actual, headers) {
			t.Errorf("headers = %q, expected %q", actual, headers)
		}
		if plain := (Append{RecordCount: 3, Headers: EncodeHeaders(headers)}); plain.HasStreams() {
			t.Errorf("an append with only the headers %q has streams", headers)
		}
	}
}

func FuzzDecodeStreams(f *testing.F) {
	f.Add(AppendStreams(nil, []StreamRange{{Name: []byte("a"), FirstVersion: 1}}, []byte{0, 0}, false), uint32(2))
	f.Add(AppendStreams(nil, []StreamRange{{Name: []byte("a")}}, []byte{1}, true), uint32(1))
	f.Fuzz(func(t *testing.T, headers []byte, recordCount uint32) {
		stored := Append{RecordCount: recordCount, Headers: headers}
		ranges, _, err := stored.DecodeStreams(nil)
		positions := stored.ListStreamPositions()
		if len(ranges) > 0 && (err != nil || len(positions) != int(recordCount)) {
			t.Fatalf("%d positions and error %v, expected %d", len(positions), err, recordCount)
		}
		if slices.ContainsFunc(positions, func(p StreamPosition) bool { return p.Name == "" || p.Version == 0 }) {
			t.Fatalf("positions = %v, expected names and versions from 1", positions)
		}
	})
}
