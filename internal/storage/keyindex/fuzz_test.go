package keyindex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// The fuzz tests compute valid checksums for their inputs, so that they reach the decoders.

func newFuzzFixture(t testing.TB) *fixture {
	f := newFixture(t, Options{MemtableKeys: 64})
	f.putKeys(1, 0, 20)
	f.putKeys(2, 0, 20)
	f.checkpointAndMerge()
	return f
}

func getEnvelopeContent(data []byte) []byte { return data[1 : len(data)-checksumBytes] }

func makeEnvelope(content []byte) []byte {
	return finishEnvelope(append(startEnvelope(envelopeVersion, 0), content...))
}

func checkNilOrCorrupt(t *testing.T, err error) {
	t.Helper()
	if err != nil && !errors.Is(err, vfs.ErrCorrupt) {
		t.Fatalf("error = %v, expected nil or ErrCorrupt", err)
	}
}

func FuzzImport(fuzz *testing.F) {
	page, _, _ := newFuzzFixture(fuzz).exportPage(1, 0, nil, 300)
	fuzz.Add(getEnvelopeContent(page))
	fuzz.Fuzz(func(t *testing.T, content []byte) {
		f, page := newFixture(t, Options{MemtableKeys: 64}), makeEnvelope(content)
		err := f.Import(1, page)
		checkNilOrCorrupt(t, err)
		if (err == nil) != (ValidatePage(page) == nil) || err != nil && f.GetStats().KeyCount != 0 {
			t.Fatalf("Import error = %v, ValidatePage error = %v, KeyCount = %d", err, ValidatePage(page), f.GetStats().KeyCount)
		}
		f.checkpointAndMerge()
		f.crashAndReopen()
	})
}

func FuzzManifest(fuzz *testing.F) {
	fuzz.Add(getEnvelopeContent(newFuzzFixture(fuzz).manifest))
	fuzz.Fuzz(func(t *testing.T, content []byte) {
		f := newFuzzFixture(t)
		f.manifest = makeEnvelope(content)
		checkNilOrCorrupt(t, f.openIndex(f.options))
	})
}

func FuzzRunMetadata(fuzz *testing.F) {
	original := newFuzzFixture(fuzz).runs[0]
	fuzz.Add(original.encodeMetadata())
	fuzz.Fuzz(func(t *testing.T, metadata []byte) {
		decoded, again := run{runReference: original.runReference}, run{runReference: original.runReference}
		err := decoded.decodeMetadata(metadata)
		checkNilOrCorrupt(t, err)
		if err == nil && (again.decodeMetadata(decoded.encodeMetadata()) != nil || !slices.Equal(again.sections, decoded.sections)) {
			t.Fatalf("sections after encoding and decoding = %+v, expected %+v", again.sections, decoded.sections)
		}
	})
}

func FuzzBlock(fuzz *testing.F) {
	original := newFuzzFixture(fuzz)
	content, err := vfs.ReadFile(original.disk, original.runs[0].path)
	if err != nil {
		fuzz.Fatal(err)
	}
	fuzz.Add(bytes.TrimRight(content[checksumBytes:blockBytes], "\x00"))
	fuzz.Fuzz(func(t *testing.T, groups []byte) {
		f, block := newFuzzFixture(t), vfs.AllocateAligned(blockBytes)
		copy(block[checksumBytes:], groups)
		binary.LittleEndian.PutUint32(block, computeBlockChecksum(f.runs[0].id, 0, block))
		if _, err := f.runs[0].file.WriteAt(block, 0); err != nil {
			t.Fatal(err)
		}
		_, _, err := f.exportPage(2, 0, nil, stepBytes)
		checkNilOrCorrupt(t, err)
	})
}
