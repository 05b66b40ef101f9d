package storage

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

func TestOnlyALastingReadErrorOfAnIndexIsDamage(t *testing.T) {
	for _, test := range []struct {
		suffix    string
		duration  time.Duration
		isDamaged bool
	}{{".index", time.Minute, true}, {".run", time.Minute, true}, {".index", time.Second, false}, {"", time.Minute, false}} {
		f := startFixture(t)
		f.writeAppends(1000)
		f.loop.Advance(10 * time.Second)
		f.restartStore()
		f.loop.Advance(10 * time.Second)
		end := f.loop.Now() + test.duration
		f.disk.SetHook(func(operation vfs.Operation, path string) error {
			if operation == vfs.OperationRead && strings.HasSuffix(path, test.suffix) && f.loop.Now() < end {
				return syscall.EIO
			}
			return nil
		})
		if err := f.verifyContent(); !errors.Is(err, syscall.EIO) {
			t.Fatalf("%+v: read error = %v, expected EIO", test, err)
		}
		if f.loop.Advance(10 * time.Second); errors.Is(f.fatalErr, vfs.ErrCorrupt) != test.isDamaged {
			t.Errorf("%+v: fatal error = %v", test, f.fatalErr)
		}
	}
}

func TestOpenQuarantinesOnlyAnIndexThatStaysUnreadable(t *testing.T) {
	for _, test := range []struct {
		suffix       string
		failureCount int
		isDamaged    bool
	}{{".index", 100, true}, {".run", 100, true}, {".index", 2, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f := startFixture(t)
			f.writeAppends(1000)
			f.loop.Advance(10 * time.Second)
			f.restartStore()
			f.disk.KillProcess()
			f.disk.SetHook(func(operation vfs.Operation, path string) error {
				if operation == vfs.OperationRead && strings.HasSuffix(path, test.suffix) && test.failureCount > 0 {
					test.failureCount--
					return syscall.EIO
				}
				return nil
			})
			options := f.makeOptions()
			options.CheckpointInterval = time.Millisecond
			store, err := Open(options)
			if !test.isDamaged && errors.Is(err, syscall.EIO) {
				store, err = Open(options)
			}
			if err != nil || store.HasQuarantined() != test.isDamaged {
				t.Fatalf("error of Open = %v, expected none, and a quarantine only for damage", err)
			}
		})
	}
}

// The filters are loaded after the restart, and the later appends cause merges.
func TestOnlyALastingReadErrorOfBackgroundWorkStopsTheStore(t *testing.T) {
	for _, test := range []struct{ isRestarted, isLasting bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f := startFixture(t)
			f.writeAppends(1000)
			if f.loop.Advance(10 * time.Second); test.isRestarted {
				f.restartStore()
			}
			failureCount := 0
			f.disk.SetHook(func(operation vfs.Operation, path string) error {
				if operation == vfs.OperationRead && strings.HasSuffix(path, ".run") && (test.isLasting || failureCount == 0) {
					failureCount++
					return syscall.EIO
				}
				return nil
			})
			f.writeAppends(1000)
			f.loop.Advance(30 * time.Second)
			if failureCount == 0 || (f.fatalErr != nil) != test.isLasting || errors.Is(f.fatalErr, vfs.ErrCorrupt) != test.isLasting {
				t.Fatalf("fatal error after %d failed reads = %v, expected damage only if they last", failureCount, f.fatalErr)
			}
		})
	}
}

func TestInterruptedOpenDoesNotQuarantineAnUnreadableIndex(t *testing.T) {
	f := startFixture(t)
	f.writeAppends(1000)
	f.loop.Advance(10 * time.Second)
	f.restartStore()
	f.disk.KillProcess()
	f.disk.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationRead && strings.HasSuffix(path, ".run") {
			return syscall.EIO
		}
		return nil
	})
	options, interrupt := f.makeOptions(), make(chan struct{})
	options.Interrupt = interrupt
	close(interrupt)
	if _, err := Open(options); !errors.Is(err, syscall.EIO) {
		t.Fatalf("error of Open = %v, expected EIO", err)
	}
	f.disk.SetHook(nil)
	if store, err := Open(options); err != nil || store.HasQuarantined() {
		t.Fatalf("error of the second Open = %v, expected none, and no quarantine", err)
	}
}
