package record

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"
)

var (
	testRecords = [][]byte{[]byte("first\r\n"), {}, bytes.Repeat([]byte{0xff}, 200)}
	testHeaders = map[string]string{"type": "payment", "": ""}
)

func encodeTestAppend() (Append, []byte) {
	digest, bodyBytes := DigestRecords(testRecords)
	envelope := Append{
		CommitTime: 1 << 60, Digest: digest, FirstOffset: 128, FirstByte: 1 << 40, RecordCount: 3, BodyBytes: uint32(bodyBytes),
		Key: []byte("key"), Headers: EncodeHeaders(testHeaders),
	}
	return envelope, EncodeBody(envelope.EncodeEnvelope(nil), testRecords)
}

func TestAppendSurvivesEncoding(t *testing.T) {
	envelope, encoded := encodeTestAppend()
	decoded, size, err := Decode(append(encoded, "next"...))
	if err != nil || size != len(encoded) || size != envelope.GetStoredSize() {
		t.Fatalf("size = %d, error = %v, expected %d and GetStoredSize = %d", size, err, len(encoded), envelope.GetStoredSize())
	}
	actual := maps.Collect(decoded.IterateRecords())
	if expected := map[uint64][]byte{128: testRecords[0], 129: testRecords[1], 130: testRecords[2]}; !maps.EqualFunc(actual, expected, bytes.Equal) {
		t.Errorf("records = %v, expected %v", actual, expected)
	}
	if actual := DecodeHeaders(decoded.Headers); !maps.Equal(actual, testHeaders) {
		t.Errorf("headers = %q, expected %q", actual, testHeaders)
	}
}

func TestEveryFlippedBitIsDetected(t *testing.T) {
	_, encoded := encodeTestAppend()
	for bit := range 8 * len(encoded) {
		damaged := slices.Clone(encoded)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, _, err := Decode(damaged); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("bit %d: error = %v, expected ErrCorrupt", bit, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	_, encoded := encodeTestAppend()
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		DecodeHeaders(data)
		_, _ = SplitVerified(data)
		if decoded, size, err := Decode(data); err == nil && (size > len(data) || len(decoded.Body) != int(decoded.BodyBytes)) {
			t.Fatalf("size = %d of %d, body = %d bytes, expected %d", size, len(data), len(decoded.Body), decoded.BodyBytes)
		}
	})
}
