package crc32c

import (
	"hash/crc32"

	"golang.org/x/sys/cpu"
)

// The method is that of Gopal et al., "Fast CRC Computation for Generic Polynomials Using PCLMULQDQ Instruction" (2009).
// Folding replaces 16 bytes by their product with a power of x, added to 16 later bytes, which keeps the remainder.
const (
	vectorBytes = 64
	strideBytes = 4 * vectorBytes
	// maxFoldedBytes bounds a call of assembly code, which the runtime cannot preempt.
	maxFoldedBytes = 256 << 10
)

var (
	canFold = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VPCLMULQDQ && cpu.X86.HasSSE42
	// foldFactors has those for a distance of strideBytes, and of vectorBytes.
	foldFactors = [2][2]uint64{computeFoldFactors(strideBytes), computeFoldFactors(vectorBytes)}
)

// computeFoldFactors returns the factors of the first and the second half of 16 bytes.
func computeFoldFactors(distanceBytes int) [2]uint64 {
	return [2]uint64{computePower(8*distanceBytes+32) << 1, computePower(8*distanceBytes-32) << 1}
}

// computePower returns x to the power of exponent, modulo the polynomial, in reflected bit order.
func computePower(exponent int) uint64 {
	power := uint64(1 << 31)
	for range exponent {
		power = power>>1 ^ power&1*crc32.Castagnoli
	}
	return power
}

// updatePrefix adds a prefix of data, which may be empty, to checksum.
func updatePrefix(checksum uint32, data []byte) (_ uint32, rest []byte) {
	for canFold && len(data) >= strideBytes {
		sizeBytes := min(len(data)&^(vectorBytes-1), maxFoldedBytes)
		checksum, data = ^foldVectors(^checksum, &data[0], sizeBytes, &foldFactors), data[sizeBytes:]
	}
	return checksum, data
}

// foldVectors returns the remainder after data. sizeBytes is a multiple of vectorBytes, and at least strideBytes.
//
//go:noescape
func foldVectors(remainder uint32, data *byte, sizeBytes int, factors *[2][2]uint64) uint32
