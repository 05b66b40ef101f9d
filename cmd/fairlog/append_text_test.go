package main

import (
	"archive/tar"
	"archive/zip"
	"compress/gzip"
	"encoding/binary"
	"io"
	"io/fs"
	"strings"
	"testing"
	"testing/fstest"
	"unicode/utf16"

	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

func TestAppendRefusesInputThatIsNotLinesOfText(t *testing.T) {
	t.Parallel()
	_, runner := startMockCluster(t, mocknode.Options{})
	lines := strings.Repeat(`{"payee": "Zoë"}`+"\n", 2000)
	var gzipped, zipped, tarred strings.Builder
	compressor := gzip.NewWriter(&gzipped)
	_, err := io.WriteString(compressor, lines)
	runner.requireNoError(err)
	runner.requireNoError(compressor.Close())
	for _, archive := range []interface {
		io.Closer
		AddFS(fs.FS) error
	}{zip.NewWriter(&zipped), tar.NewWriter(&tarred)} {
		runner.requireNoError(archive.AddFS(fstest.MapFS{"events": {Data: []byte(lines)}}))
		runner.requireNoError(archive.Close())
	}
	encodeUnits := func(order binary.ByteOrder, units any) string {
		encoded, err := binary.Append(nil, order, units)
		runner.requireNoError(err)
		return string(encoded)
	}
	for _, test := range []struct{ content, expectedText string }{
		{gzipped.String(), "gzip"},
		{zipped.String(), "ZIP"},
		{tarred.String(), "line 1 has a NUL"},
		{"BZh91AY&SY\n\x01", "bzip2"},
		{lines + gzipped.String(), "line 2001 has a NUL"},
		{strings.ReplaceAll(lines, "\n", "\r"), "line 1 has a CR"},
		{"header\n" + strings.ReplaceAll(lines, "\n", "\r") + "\n", "line 2 has a CR"},
		{encodeUnits(binary.LittleEndian, utf16.Encode([]rune("\ufeff"+lines))), "it is UTF-16"},
		{encodeUnits(binary.LittleEndian, utf16.Encode([]rune(lines))), "line 1 has a NUL"},
		{encodeUnits(binary.BigEndian, []rune("\ufeff"+lines)), "it is UTF-32"},
	} {
		runner.writeFile("input", test.content)
		runner.checkCommand("append payments --file input", "", exitFailure, test.expectedText)
		runner.checkCommand("append payments --key atomic --allow-unterminated-line", test.content, exitFailure, test.expectedText)
	}
	runner.checkStdout("read payments", "")
}

func TestAppendKeepsTheBytesOfLines(t *testing.T) {
	t.Parallel()
	_, runner := startMockCluster(t, mocknode.Options{})
	const textLines, rawLines = "BZh Zo\xeb\n\x1b[1mbold\tcell\n", "\x1f\x8b\x00\na\rb\n"
	runner.checkCommand("append payments", textLines, 0, "2 records")
	runner.checkCommand("append payments --raw-lines", rawLines, 0, "2 records")
	runner.checkStdout("read payments", textLines+rawLines)
}
