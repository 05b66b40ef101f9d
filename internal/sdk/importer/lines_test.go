package importer

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func readAllRecords(t *testing.T, input io.Reader, options LineOptions) (records []string, err error) {
	reader := startLineReader(t.Context(), input, options)
	for {
		batch, err := reader.readBatch(t.Context(), batchLimits{recordCount: 3, payloadBytes: 10})
		if err != nil {
			return records, err
		}
		for _, record := range batch {
			records = append(records, string(record))
		}
	}
}

func TestLineReaderRemovesOnlyFraming(t *testing.T) {
	for input, expected := range map[string][]string{
		"":                                  nil,
		byteOrderMark:                       nil,
		"a\nb":                              {"a", "b"},
		byteOrderMark + "a\r\n\r\n\nb\r\n":  {"a", "b"},
		"a\n" + byteOrderMark + "b\n":       {"a", byteOrderMark + "b"},
		" a\t\n \nb\rc\r\r\n\x00\xff\xfe\n": {" a\t", " ", "b\rc\r", "\x00\xff\xfe"},
	} {
		actual, err := readAllRecords(t, iotest.OneByteReader(strings.NewReader(input)), LineOptions{Raw: true})
		if !errors.Is(err, io.EOF) || !slices.Equal(actual, expected) {
			t.Errorf("records of %q = %q, %v, expected %q", input, actual, err, expected)
		}
	}
}

func TestLineReaderReportsInvalidInputAfterValidRecords(t *testing.T) {
	largestRecord := strings.Repeat("x", fairlogv1.MaxPayloadBytes)
	for _, test := range []struct {
		input         io.Reader
		expectedCount int
		expectedError string
	}{
		{strings.NewReader(byteOrderMark + largestRecord + "\r\n"), 1, "EOF"},
		{strings.NewReader("a\n\n" + largestRecord + "x\nb\n"), 1, "line 3 exceeds"},
		{strings.NewReader("a\n" + largestRecord + largestRecord), 1, "line 2 exceeds"},
		{strings.NewReader("\xff\xfea\x00\n\x00"), 0, "UTF-16"},
		{io.MultiReader(strings.NewReader("a\nincomplete"), iotest.ErrReader(io.ErrClosedPipe)), 1, "read line 2"},
	} {
		records, err := readAllRecords(t, test.input, LineOptions{})
		if len(records) != test.expectedCount || !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("record count = %d, error = %v, expected %d and %q", len(records), err, test.expectedCount, test.expectedError)
		}
	}
}

func TestReadersOfOneAppendEnforceItsLimits(t *testing.T) {
	lines := strings.Repeat("a\n", fairlogv1.MaxRecordCount)
	if records, err := ReadLines(t.Context(), strings.NewReader(lines), LineOptions{}); err != nil || len(records) != fairlogv1.MaxRecordCount {
		t.Errorf("ReadLines at the limit = %d records, %v, expected %d", len(records), err, fairlogv1.MaxRecordCount)
	}
	for _, input := range []string{lines + "a", "\n"} {
		if _, err := ReadLines(t.Context(), strings.NewReader(input), LineOptions{}); err == nil {
			t.Errorf("ReadLines of %d bytes succeeded, expected an error", len(input))
		}
	}
	if _, err := ReadBinary(t.Context(), bytes.NewReader(make([]byte, fairlogv1.MaxPayloadBytes+1))); err == nil {
		t.Error("ReadBinary above the limit succeeded, expected an error")
	}
}

func FuzzLineReaderMatchesReference(f *testing.F) {
	f.Add(byteOrderMark + "a\r\n\nlonger than a batch\r")
	f.Fuzz(func(t *testing.T, input string) {
		var expected []string
		for line := range strings.SplitSeq(strings.ReplaceAll(strings.TrimPrefix(input, byteOrderMark), "\r\n", "\n"), "\n") {
			if line != "" {
				expected = append(expected, line)
			}
		}
		for _, reader := range []io.Reader{strings.NewReader(input), iotest.OneByteReader(strings.NewReader(input))} {
			if actual, err := readAllRecords(t, reader, LineOptions{Raw: true}); !errors.Is(err, io.EOF) || !slices.Equal(actual, expected) {
				t.Fatalf("records = %q, %v, expected %q", actual, err, expected)
			}
		}
	})
}
