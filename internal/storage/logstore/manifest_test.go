package logstore

import (
	"encoding/binary"
	"reflect"
	"testing"
)

func TestManifestsOfEveryVersionDecode(t *testing.T) {
	const version1Body = "\x01\x02\x03" + "\x01\x09\x01\x04\x05\x06\x07" + "\x01\x02\x08\x10\x2a\x00\x00\x00"
	for body, dropped := range map[string][]DroppedLog{
		"FLLM\x01\x00\x00\x00" + version1Body:                  nil,
		"FLLM\x02\x00\x00\x00" + version1Body + "\x01\x0b\x0c": {{ID: 11, DropTime: 12}},
	} {
		encoded := binary.LittleEndian.AppendUint32([]byte(body), computeChecksum([]byte(body)))
		expected := manifestContent{
			counters: counters{1, 2, 3}, logs: []logBounds{{9, 1, 4, Boundary{5, 6, 7}}}, tables: []tableHandle{{2, 8, 16, 42}},
			dropped: dropped, isVersion1: dropped == nil,
		}
		if actual, err := decodeManifest(encoded); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("manifest = %+v with error %v, expected %+v", actual, err, expected)
		}
		if actual := expected.encode(); !expected.isVersion1 && string(actual) != string(encoded) {
			t.Errorf("encoding = %x, expected %x", actual, encoded)
		}
	}
}
