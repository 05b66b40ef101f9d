package daemon

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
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

func TestZeroPaddedYAMLIntegersAreDecimal(t *testing.T) {
	path := filepath.Join(t.TempDir(), "spec.yaml")
	if err := os.WriteFile(path, []byte("groups: 016\npoint_capacity: 09\nnodes: [{id: &id 010, zone: *id}]"), 0o600); err != nil {
		t.Fatal(err)
	}
	var actual metadata.Spec
	expected := metadata.Spec{GroupCount: 16, PointCapacity: 9, Nodes: []metadata.NodeSpec{{ID: 10, Zone: "010"}}}
	if err := DecodeYAMLFile(path, &actual); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("DecodeYAMLFile = %+v, %v, expected %+v", actual, err, expected)
	}
}
