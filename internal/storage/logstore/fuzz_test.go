package logstore

import (
	"encoding/binary"
	"reflect"
	"testing"

	"github.com/hollowmere/fairlog/internal/storage/wal"
)

func FuzzDecodeBlock(f *testing.F) {
	var seed blockList
	seed.addEntry(&entry{end: Boundary{3, 30, 99}, pieces: []wal.Location{{Position: 900, Length: 10}, {Position: compactedFlag, Length: 20}}})
	f.Add(seed.open.data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoder, secondDecoder blockDecoder
		for decoder.reset(block{data: data}); decoder.hasNext() && decoder.decodeNext() == nil; {
			var encoded blockList
			encoded.addEntry(&decoder.entry)
			secondDecoder.reset(encoded.open)
			if err := secondDecoder.decodeNext(); err != nil || !reflect.DeepEqual(secondDecoder.entry, decoder.entry) {
				t.Fatalf("entry after a round trip = %+v, %v, expected %+v", secondDecoder.entry, err, decoder.entry)
			}
		}
	})
}

func FuzzDecodeBlockHandle(f *testing.F) {
	f.Add(blockHandle{Boundary{1, 2, 3}, 4, 5, 6}.encode(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, isValid := decodeBlockHandle(data); isValid && string(decoded.encode(nil)) != string(data[:blockHandleBytes]) {
			t.Fatalf("blockHandle %+v does not encode to %x", decoded, data)
		}
	})
}

func FuzzDecodeDirectory(f *testing.F) {
	f.Add((&table{walRanges: []positionRange{{1, 2}}, dataFiles: []dataFile{{3, 4}}, sections: []section{{incarnation: 5}}}).encodeDirectory())
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := decodeDirectory(tableHandle{}, data)
		if err != nil {
			return
		}
		if actual, err := decodeDirectory(tableHandle{}, expected.encodeDirectory()); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("directory after a round trip = %+v, %v, expected %+v", actual, err, expected)
		}
	})
}

func FuzzDecodeManifest(f *testing.F) {
	seed := (&manifestContent{logs: []logBounds{{id: 1}}, tables: []tableHandle{{number: 2}}}).encode()
	f.Add(seed[:len(seed)-4])
	f.Fuzz(func(t *testing.T, body []byte) {
		expected, err := decodeManifest(binary.LittleEndian.AppendUint32(body[:len(body):len(body)], computeChecksum(body)))
		if err != nil {
			return
		}
		if actual, err := decodeManifest(expected.encode()); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("manifest after a round trip = %+v, %v, expected %+v", actual, err, expected)
		}
	})
}
