package storage

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// A link to itself is inaccessible to root too, unlike a directory without permissions.
func TestStartIgnoresInaccessibleForeignFiles(t *testing.T) {
	for _, isFounder := range []bool{false, true} {
		f := newFixture(t, 1)
		f.loop = disktest.NewLoop(rand.New(rand.NewPCG(1, 1)), f.disk)
		options := f.makeOptions()
		options.FS, options.Directory = vfs.NewOS(), t.TempDir()
		disktest.Check(os.Symlink(vfs.MountPointName, filepath.Join(options.Directory, vfs.MountPointName)))
		if isFounder {
			if err := Initialize(options.FS, options.Directory, testIdentity, nil, nil); err != nil {
				t.Fatalf("Initialize beside %s = %v, expected nil", vfs.MountPointName, err)
			}
			disktest.Check(os.Symlink("foreign", filepath.Join(options.Directory, "foreign")))
		}
		store, err := Open(options)
		if err != nil {
			t.Fatalf("error of Open with isFounder %t = %v, expected nil", isFounder, err)
		}
		disktest.Check(store.Close())
	}
}
