package keyindex

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// The first release wrote the run. It has three partitions, and logs 1 to 3 with the test keys 21,400 to 21,999.
func TestRunOfFormatVersion1IsReadAndRewritten(t *testing.T) {
	const name = "0000000000000004.run"
	f := newFixture(t, Options{})
	content, readErr := os.ReadFile(filepath.Join("testdata/version1", name))
	manifest, manifestErr := os.ReadFile("testdata/version1/manifest")
	file, openErr := f.disk.Open(filepath.Join(testDirectory, name), vfs.Create)
	if err := errors.Join(readErr, manifestErr, openErr); err != nil {
		t.Fatal(err)
	}
	_, writeErr := file.WriteAt(content, 0)
	f.manifest = manifest
	if err := errors.Join(writeErr, f.openIndex(Options{})); err != nil {
		t.Fatal(err)
	}
	for _, isMergeHeld := range []bool{true, false} {
		f.runs[0].merging = isMergeHeld
		f.scheduleMergePlanning()
		f.manual.Advance(time.Second)
		if hasStoredFilter := f.runs[0].columnCount > 0; hasStoredFilter == isMergeHeld {
			t.Fatalf("hasStoredFilter = %t with isMergeHeld = %t", hasStoredFilter, isMergeHeld)
		}
		for logID := uint64(1); logID <= 3; logID++ {
			f.checkKeys(logID, 21_000, 21_400, false)
			f.checkKeys(logID, 21_400, 22_000, true)
			if rate := getDiskLookupRate(f, logID, 10_000); rate > 0.001 {
				t.Errorf("disk lookup rate of log %d = %g, expected at most 0.001", logID, rate)
			}
		}
	}
}
