package crc32c

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"
)

func makeRandomBytes(sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data) // It never fails.
	return data
}

func expectStandardResult(t *testing.T, checksum uint32, data []byte) {
	if actual, expected := Update(checksum, data), crc32.Update(checksum, table, data); actual != expected {
		t.Fatalf("Update(%#x, %d bytes) = %#x, expected %#x", checksum, len(data), actual, expected)
	}
}

func TestUpdateEqualsTheStandardLibrary(t *testing.T) {
	random, data := rand.New(rand.NewPCG(1, 1)), makeRandomBytes(1<<20)
	for sizeBytes := range 2048 {
		expectStandardResult(t, random.Uint32(), data[random.IntN(64):][:sizeBytes])
	}
	for range 200 {
		expectStandardResult(t, random.Uint32(), data[random.IntN(len(data)):])
	}
}

func FuzzUpdate(f *testing.F) {
	f.Add(uint32(0), makeRandomBytes(700))
	f.Fuzz(expectStandardResult)
}

func BenchmarkUpdate(b *testing.B) {
	for _, sizeBytes := range []int{60, 1050, 8400, 64_000} {
		data := makeRandomBytes(sizeBytes + 3)[3:]
		b.Run(fmt.Sprintf("%d/package", sizeBytes), func(b *testing.B) {
			for b.Loop() {
				Update(1, data)
			}
		})
		b.Run(fmt.Sprintf("%d/standard", sizeBytes), func(b *testing.B) {
			for b.Loop() {
				crc32.Update(1, table, data)
			}
		})
	}
}
