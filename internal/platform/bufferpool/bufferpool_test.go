package bufferpool

import "testing"

func TestBufferIsNotReusedWhileItHasAReference(t *testing.T) {
	for _, sizeBytes := range []int{0, 1, 256, 257, 1 << 21, 1<<21 + 1} {
		held := Allocate(sizeBytes).Retain()
		held.Release()
		if other := Allocate(sizeBytes); other == held || len(other.Data) != sizeBytes {
			t.Errorf("sizeBytes=%d: isSameBuffer=%t with %d bytes", sizeBytes, other == held, len(other.Data))
		}
	}
}

func TestUseOfReleasedBufferPanics(t *testing.T) {
	for name, use := range map[string]func(*Buffer){"Retain": func(b *Buffer) { b.Retain() }, "Release": (*Buffer).Release} {
		t.Run(name, func(t *testing.T) {
			released := Wrap(nil)
			released.Release()
			defer func() {
				if recover() == nil {
					t.Error("the call returned, expected a panic")
				}
			}()
			use(released)
		})
	}
}
