package vfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestContentSyncFollowsLinksAndSkipsLostAndFound(t *testing.T) {
	t.Chdir(t.TempDir())
	// A link to itself fails for root too, unlike a directory without permissions.
	if err := errors.Join(
		os.Mkdir("data", 0o700), os.Mkdir("volume", 0o700), os.Symlink("../volume", "data/wal"), os.Symlink(MountPointName, "volume/"+MountPointName),
	); err != nil {
		t.Fatal(err)
	}
	if err := NewOS().SyncContent("data", []string{"wal", "missing"}); err != nil {
		t.Fatalf("SyncContent beside an inaccessible %s = %v, expected nil", MountPointName, err)
	}
	if err := os.Symlink("segment", "volume/segment"); err != nil {
		t.Fatal(err)
	}
	if err := NewOS().SyncContent("data", []string{"wal"}); err == nil {
		t.Fatal("SyncContent of an inaccessible segment = nil, expected an error")
	}
}

func BenchmarkSyncContentOf10000CleanFiles(b *testing.B) {
	directory := b.TempDir()
	for index := range 10_000 {
		if err := os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), []byte{1}, 0o600); err != nil {
			b.Fatal(err)
		}
	}
	syncContent := func() {
		if err := NewOS().SyncContent(filepath.Dir(directory), []string{filepath.Base(directory)}); err != nil {
			b.Fatal(err)
		}
	}
	for syncContent(); b.Loop(); {
		syncContent()
	}
}
