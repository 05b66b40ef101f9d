package storage

import (
	"errors"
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
