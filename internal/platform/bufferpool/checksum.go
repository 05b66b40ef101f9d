package bufferpool

import "hash/crc32"

// minCombinedBytes is the size from which combining two checksums is faster than reading the bytes.
const minCombinedBytes = 2 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// contentChecksum is the CRC-32C of a filled buffer, and the factor that moves an earlier checksum past its bytes.
type contentChecksum struct {
	value  uint32
	factor uint32 // 0 if there is no checksum.
}

// byteFactors has x^(8 * 2^index) modulo the polynomial, whose highest bit is the coefficient of x^0.
var byteFactors = func() (factors [maxSizeBits + 1]uint32) {
	factors[0] = 1 << (31 - 8)
	for index := 1; index < len(factors); index++ {
		factors[index] = multiplyPolynomials(factors[index-1], factors[index-1])
	}
	return factors
}()

func multiplyPolynomials(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		product ^= b & -(a >> 31)
		b = b>>1 ^ crc32.Castagnoli&-(b&1)
	}
	return product
}

func computeChecksum(data []byte) contentChecksum {
	if len(data) < minCombinedBytes || len(data) >= 1<<len(byteFactors) {
		return contentChecksum{}
	}
	factor := uint32(1 << 31)
	for index, byteFactor := range byteFactors {
		if len(data)>>index&1 != 0 {
			factor = multiplyPolynomials(factor, byteFactor)
		}
	}
	return contentChecksum{crc32.Checksum(data, castagnoli), factor}
}

// IsData reports whether part is all of Data. It accepts nil.
func (b *Buffer) IsData(part []byte) bool {
	return b != nil && len(part) == len(b.Data) && len(part) > 0 && &part[0] == &b.Data[0]
}

// UpdateChecksum is crc32.Update with the Castagnoli table, and accepts nil. It follows Fill, which has computed the checksum
// of Data while that was in the CPU cache. So the goroutines that send or store Data need not read it for theirs.
func (b *Buffer) UpdateChecksum(checksum uint32, part []byte) uint32 {
	if b.IsData(part) && b.checksum.factor != 0 {
		return multiplyPolynomials(checksum, b.checksum.factor) ^ b.checksum.value
	}
	return crc32.Update(checksum, castagnoli, part)
}
