package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestFallbackFromDirectEvictsCleanPages(t *testing.T) {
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
	file, err := openBuffered(path, os.O_RDWR, Direct)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	if !isCached() {
		return
	}
	if _ = unix.Fadvise(int(writer.Fd()), 0, 0, unix.FADV_DONTNEED); isCached() {
		t.Skip("the filesystem of the temporary directory evicts no page")
	}
	t.Fatal("the page is still cached, expected openBuffered to evict it")
}
