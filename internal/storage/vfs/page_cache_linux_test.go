package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// expectEviction calls evict for a file with a clean page in the page cache.
func expectEviction(t *testing.T, evict func(path string)) {
	path := filepath.Join(t.TempDir(), "file")
	writer, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = writer.Close() })
	block := make([]byte, BlockBytes)
	if _, err = writer.Write(block); errors.Join(err, writer.Sync()) != nil {
		t.Fatal("cannot write", path)
	}
	mapping, err := unix.Mmap(int(writer.Fd()), 0, BlockBytes, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(mapping) })
	isCached := func() bool {
		var residency byte
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), BlockBytes, uintptr(unsafe.Pointer(&residency)))
		if errno != 0 {
			t.Fatal(errno)
		}
		return residency&1 != 0
	}
	if evict(path); !isCached() {
		return
	}
	if _ = unix.Fadvise(int(writer.Fd()), 0, 0, unix.FADV_DONTNEED); isCached() {
		t.Skip("the filesystem of the temporary directory evicts no page")
	}
	t.Fatal("the page is still cached, expected its eviction")
}

func TestFallbackFromDirectEvictsCleanPages(t *testing.T) {
	expectEviction(t, func(path string) {
		file, err := openBuffered(path, os.O_RDWR, Direct)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = file.Close() })
	})
}

// Another process can have received the error of a failed writeback.
func TestSyncContentEvictsCleanPages(t *testing.T) {
	expectEviction(t, func(path string) {
		if err := NewOS().SyncContent(filepath.Dir(path), []string{filepath.Base(path)}); err != nil {
			t.Fatal(err)
		}
	})
}

func TestFailedWritebackIsNotRetriedAndEvictsCleanPages(t *testing.T) {
	expectEviction(t, func(path string) {
		if err := syncForeignFile(path, func(*os.File) error { return unix.ENOSPC }); err == nil || IsNoSpace(err) {
			t.Fatalf("error = %v, expected one that does not wrap ENOSPC", err)
		}
	})
}
