package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRestoreRefusesACopyWithoutTheNewestObjects(t *testing.T) {
	t.Parallel()
	source, address := startSourceWithOneRecord(t)
	findPaths := func(name string) []string {
		paths, err := filepath.Glob(filepath.Join(strings.TrimPrefix(address, "file://"), "*", name))
		source.requireNoError(err)
		return paths
	}
	source.waitUntil(source.newContext(), "the list of uploaded offsets", func() bool { return len(findPaths("ends/*")) > 0 })
	source.requireNoError(source.Stop())
	for _, path := range append(findPaths("packs"), findPaths("tenants")...) {
		source.requireNoError(os.RemoveAll(path))
	}
	target := startRestoreTarget(t)
	target.checkCommand("restore --archive-url "+address, "", exitFailure, "the bucket lacks the objects with its offsets 0 to 0")
	target.checkCommand("restore --accept-unverified-copy --archive-url "+address, "", 0, "in this bucket is from")
}
