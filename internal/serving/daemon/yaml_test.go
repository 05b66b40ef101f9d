package daemon

import (
	"os"
	"path/filepath"
	"testing"
)

func TestSecondYAMLDocumentIsNotIgnored(t *testing.T) {
	path := filepath.Join(t.TempDir(), "spec.yaml")
	for content, isValid := range map[string]bool{"": true, "---\ngroups: 1\n": true, "groups: 1\n---\ngroups: 2\n": false} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := DecodeYAMLFile(path, &map[string]int{}); (err == nil) != isValid {
			t.Errorf("DecodeYAMLFile of %q = %v, expected isValid=%t", content, err, isValid)
		}
	}
}
