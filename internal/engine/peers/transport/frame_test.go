package transport

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
)

func encodeFrames(frames ...[]byte) (encoded []byte) {
	for _, frame := range frames {
		encoded = append(appendFrameHeader(encoded, uint32(len(frame)), [][]byte{frame}), frame...)
	}
	return encoded
}

func decodeFrames(stream io.Reader) (frames [][]byte, err error) {
	reader := frameReader{stream: stream, buffer: make([]byte, 64), handleSignal: func([]byte) error { return io.EOF }}
	var buffers []*bufferpool.Buffer
	for err == nil {
		buffers, err = reader.readFrames(buffers)
	}
	for _, buffer := range buffers {
		frames = append(frames, buffer.Data)
	}
	return frames, err
}

func TestEveryFlippedBitIsDetected(t *testing.T) {
	for _, size := range []int{0, 10, 200} {
		for bit := range (frameHeaderBytes + size) * 8 {
			encoded := encodeFrames(make([]byte, size))
			encoded[bit/8] ^= 1 << (bit % 8)
			if frames, err := decodeFrames(bytes.NewReader(encoded)); len(frames) != 0 || !errors.As(err, new(protocolError)) {
				t.Fatalf("size %d, bit %d: %d frames and error %v, expected a protocol error only", size, bit, len(frames), err)
			}
		}
	}
}

func FuzzFrameReader(f *testing.F) {
	f.Add(encodeFrames(nil, []byte("frame"), make([]byte, 52), make([]byte, 53), make([]byte, 300)))
	f.Add(appendFrameHeader(nil, MaxFrameBytes+1, nil))
	f.Add(appendFrameHeader(nil, closeMarker, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		frames, _ := decodeFrames(bytes.NewReader(data))
		if !bytes.HasPrefix(data, encodeFrames(frames...)) {
			t.Fatal("the decoded frames do not encode to a prefix of the input")
		}
		if actual, _ := decodeFrames(iotest.OneByteReader(bytes.NewReader(data))); len(actual) != len(frames) {
			t.Fatalf("frame count with one-byte reads = %d, expected %d", len(actual), len(frames))
		}
	})
}

func FuzzReadHello(f *testing.F) {
	f.Add(hello{nodeID: 1, class: Bulk, address: "127.0.0.1:7402"}.encode())
	f.Add([]byte("FLPT\x02\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := readHello(bytes.NewReader(data)); err == nil && (!bytes.HasPrefix(data, h.encode()) || h.class >= ClassCount) {
			t.Fatalf("hello %+v is invalid, or does not encode to a prefix of the input", h)
		}
	})
}

type constantFiller byte

func (f constantFiller) FillBuffer(data []byte) { copy(data, bytes.Repeat([]byte{byte(f)}, len(data))) }

func TestBitFlippedInAPayloadAfterItsFillIsDetected(t *testing.T) {
	for flippedMask, expectedCount := range []int{1, 0} {
		payload := bufferpool.AllocateUnfilled(8<<10, constantFiller(7))
		payload.Fill()
		payload.Data[100] ^= byte(flippedMask)
		batch := writeBatch{
			frames: []queuedFrame{{size: len(payload.Data) + 2, partCount: 3, bufferCount: 2}},
			parts:  [][]byte{{1}, payload.Data, {2}}, buffers: []*bufferpool.Buffer{nil, payload},
		}
		if frames, err := decodeFrames(bytes.NewReader(bytes.Join(batch.encode(), nil))); len(frames) != expectedCount {
			t.Errorf("flippedMask = %d: %d frames and error %v, expected %d frames", flippedMask, len(frames), err, expectedCount)
		}
	}
}
