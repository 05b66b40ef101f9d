package sdk

import (
	"strings"
	"time"
)

// ImportIDHeader is the gRPC metadata key with which a Read only searches its page for the appends of one import.
// The scope append then suffices, and the response has no data, headers, commit times or other keys.
const ImportIDHeader = "fairlog-import-id-bin"

// MaxUnmarkedTime bounds the time from an import's last marker to its last append, with slack above the importer's
// maxUncheckedIdleTime. So a search ends that long after the log's first record.
const MaxUnmarkedTime = 10 * time.Second

// IsImportKey reports whether key is "import/ID/RUN/INDEX" for importID. Its cost is bounded by the length of key.
func IsImportKey(key, importID string) bool {
	for _, prefix := range [...]string{"import/", importID, "/"} {
		var hasPrefix bool
		if key, hasPrefix = strings.CutPrefix(key, prefix); !hasPrefix {
			return false
		}
	}
	return strings.Trim(key, "0123456789") == "/" // Another ID can start with importID and a slash.
}
