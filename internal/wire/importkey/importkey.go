// Package importkey derives the reserved idempotency keys of a resumable import.
package importkey

import (
	"bytes"
	"regexp"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// The leader fences an import's append marker, "import/ID/" + AppendMarkerSuffix, with the commit
// time of each append "import/ID/RUN/INDEX". So that marker expires together with the import's last key.
const (
	importKeyPrefix    = "import/"
	AppendMarkerSuffix = "\x00marker"
	// ClientMarkerSuffix ends the marker that an import fences itself.
	ClientMarkerSuffix = "marker"
)

var reservedKeyPattern = regexp.MustCompile(`(?s)^` + importKeyPrefix + `.+/([0-9]+/[0-9]+|` + ClientMarkerSuffix + `|` + AppendMarkerSuffix + `)$`)

// IsReserved reports whether key has the form of an import's append or marker.
func IsReserved(key []byte) bool { return reservedKeyPattern.Match(key) }

// DeriveAppendMarker returns the append marker that an append of key renews, or nil. The first key of an import
// needs none, because each run looks it up.
func DeriveAppendMarker(key []byte) []byte {
	if !bytes.HasPrefix(key, []byte(importKeyPrefix)) || bytes.HasSuffix(key, []byte("/0/0")) {
		return nil
	}
	for range 2 {
		rest := bytes.TrimRight(key, "0123456789")
		if len(rest) == len(key) || len(rest) <= len(importKeyPrefix) || rest[len(rest)-1] != '/' {
			return nil
		}
		key = rest[:len(rest)-1]
	}
	if marker := []byte(string(key) + "/" + AppendMarkerSuffix); len(marker) <= fairlogv1.MaxKeyBytes {
		return marker
	}
	return nil
}

// IsAppendMarker reports whether key is reserved for the results of DeriveAppendMarker.
func IsAppendMarker(key []byte) bool {
	return bytes.HasPrefix(key, []byte(importKeyPrefix)) && bytes.HasSuffix(key, []byte("/"+AppendMarkerSuffix))
}
