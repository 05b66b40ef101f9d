package importer

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
)

// ErrNotText means that a split of the input at each LF would not give its records.
var ErrNotText = errors.New("the input is not text with LF or CRLF line endings")

// signatures match the hexadecimal form of the first maxSignatureBytes of an input.
var signatures = []struct {
	pattern     *regexp.Regexp
	description string
}{
	{regexp.MustCompile(`^(fffe0000|0000feff)`), "UTF-32; convert it to UTF-8"},
	{regexp.MustCompile(`^(fffe|feff)`), "UTF-16; convert it to UTF-8"},
	{regexp.MustCompile(`^1f8b`), "compressed with gzip; decompress it"},
	{regexp.MustCompile(`^28b52ffd`), "compressed with zstd; decompress it"},
	{regexp.MustCompile(`^fd377a585a`), "compressed with xz; decompress it"},
	{regexp.MustCompile(`^425a683.314159265359`), "compressed with bzip2; decompress it"},
	{regexp.MustCompile(`^04224d18`), "compressed with LZ4; decompress it"},
	{regexp.MustCompile(`^504b0304`), "a ZIP archive or an office document; extract or export its text"},
}

const maxSignatureBytes = 10

// checkSignature refuses an input whose first line identifies another format.
func checkSignature(start []byte) error {
	digits := fmt.Sprintf("%.*x", maxSignatureBytes, start)
	for _, signature := range signatures {
		if signature.pattern.MatchString(digits) {
			return fmt.Errorf("%w: it is %s", ErrNotText, signature.description)
		}
	}
	return nil
}

// checkText refuses a line, without its ending, that is unlikely to be one record.
func checkText(line []byte, lineNumber int64) error {
	switch {
	case bytes.IndexByte(line, 0) >= 0:
		return fmt.Errorf("%w: line %d has a NUL byte, as binary, UTF-16 and UTF-32 data do", ErrNotText, lineNumber)
	case bytes.IndexByte(line, '\r') >= 0:
		return fmt.Errorf("%w: line %d has a CR without an LF; convert the line endings", ErrNotText, lineNumber)
	}
	return nil
}
