package framed

import (
	"bufio"
	"bytes"
	"fmt"
	"slices"
	"testing"
)

// readFrames describes the frames up to the first error.
func readFrames(c *Connection, maxBytes int) (frames []string) {
	for kind, sizeBytes, err := c.ReadHeader(); err == nil && sizeBytes <= maxBytes; kind, sizeBytes, err = c.ReadHeader() {
		if payload, err := c.AppendPayload(nil, sizeBytes); err == nil {
			frames = append(frames, fmt.Sprintf("%d %x", kind, payload))
		}
	}
	return frames
}

// A worker handles the first bytes, and the reader continues.
func FuzzWorkerAndReaderTogetherGetEveryFrame(f *testing.F) {
	const frames = "\x02\x00\x00\x00\x01a" + "\x02\x00\x00\x00\x00" + "\x04\x00\x00\x00\x00" + "\x02\x00\x00\x00\x02bc" + "\x02\xff\xff\xff\xff"
	for workerBytes := range uint8(len(frames)) {
		f.Add([]byte(frames), workerBytes, workerBytes%3)
	}
	f.Fuzz(func(t *testing.T, data []byte, workerBytes, maxHandledCount uint8) {
		splitIndex := min(int(workerBytes), len(data))
		c := &Connection{reader: bufio.NewReader(bytes.NewReader(data[splitIndex:]))}
		var actual []string
		c.handleMessages(data[:splitIndex], func(payload []byte) bool {
			if len(actual) == int(maxHandledCount) {
				return false
			}
			actual = append(actual, fmt.Sprintf("%d %x", Message, payload))
			return true
		})
		actual = append(actual, readFrames(c, len(data))...)
		if expected := readFrames(&Connection{reader: bufio.NewReader(bytes.NewReader(data))}, len(data)); !slices.Equal(actual, expected) {
			t.Errorf("frames = %v, expected %v", actual, expected)
		}
	})
}
