package importkey

import (
	"strings"
	"testing"
)

func TestOnlyLaterKeysOfAnImportHaveAnAppendMarker(t *testing.T) {
	expectedMarkers := map[string]string{"import/a/0/10": "import/a/\x00marker", "import/2026/01/10/0": "import/2026/01/\x00marker"}
	for _, key := range []string{
		"import/a/0/0", "import/", "import/1", "import/1/2", "import/a/1", "import/a/1/", "import/a//1", "import/a/x1/2", "other/a/0/1",
		"import/" + strings.Repeat("a", 244) + "/0/1",
	} {
		expectedMarkers[key] = ""
	}
	for key, expected := range expectedMarkers {
		if actual := DeriveAppendMarker([]byte(key)); string(actual) != expected || IsAppendMarker(actual) != (expected != "") {
			t.Errorf("marker of %q = %q with IsAppendMarker %t, expected %q", key, actual, IsAppendMarker(actual), expected)
		}
	}
}
