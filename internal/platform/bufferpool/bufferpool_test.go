package bufferpool

import (
	"sync"
	"testing"
)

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

type countingFiller struct{ callCount byte }

func (f *countingFiller) FillBuffer(data []byte) {
	f.callCount++
	data[0] = f.callCount
}

func TestConcurrentReadersFillEachBufferOnce(t *testing.T) {
	buffers := make([]*Buffer, 1000)
	for index := range buffers {
		buffers[index] = AllocateUnfilled(1, &countingFiller{})
	}
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			FillAll(buffers)
			for index, b := range buffers {
				if b.Data[0] != 1 {
					t.Errorf("buffer %d was filled %d times, expected once", index, b.Data[0])
				}
			}
		})
	}
	readers.Wait()
}
