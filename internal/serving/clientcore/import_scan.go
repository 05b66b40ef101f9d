package clientcore

import "strings"

// ImportIDHeader is the gRPC metadata key with which a Read only searches its page for the appends of one import.
// The scope append then suffices, and the response has no data, headers or other keys. Earlier releases ignore it.
const ImportIDHeader = "fairlog-import-id-bin"

// IsImportKey reports whether key is "import/ID/RUN/INDEX" for importID.
func IsImportKey(key, importID string) bool {
	suffix, hasPrefix := strings.CutPrefix(key, "import/"+importID+"/")
	return hasPrefix && strings.Trim(suffix, "0123456789") == "/" // Another ID can start with importID and a slash.
}
