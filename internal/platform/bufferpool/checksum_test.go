package bufferpool

import (
	"hash/crc32"
	"math/rand/v2"
	"testing"
)

type randomFiller struct{ *rand.ChaCha8 }

func (f randomFiller) FillBuffer(data []byte) { _, _ = f.Read(data) }

func TestUpdateChecksumEqualsThatOfTheBytes(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for round := range 300 {
		sizeBytes := 1 + random.IntN(1<<(1+round%(maxSizeBits+2)))
		b := AllocateUnfilled(sizeBytes, randomFiller{source})
		b.Fill()
		checkParts := func() {
			for _, part := range [][]byte{b.Data, b.Data[1:], b.Data[:sizeBytes-1]} {
				seed := random.Uint32()
				if actual, expected := b.UpdateChecksum(seed, part), crc32.Update(seed, castagnoli, part); actual != expected {
					t.Fatalf("checksum of %d of %d bytes = %#x, expected %#x", len(part), sizeBytes, actual, expected)
				}
			}
		}
		checkParts()
		b.Release()
		b = Allocate(sizeBytes) // The same memory, with other content.
		_, _ = source.Read(b.Data)
		checkParts()
		b.Release()
	}
}
