// Package crc32c computes the CRC-32C of hash/crc32 faster, on processors with 512-bit carry-less multiplication.
// Each replicated byte is in seven checksums. See journal/cpu-per-append.md.
package crc32c

import "hash/crc32"

var table = crc32.MakeTable(crc32.Castagnoli)

// Update returns the result of adding data to checksum.
func Update(checksum uint32, data []byte) uint32 {
	checksum, data = updatePrefix(checksum, data)
	return crc32.Update(checksum, table, data)
}

// Checksum returns the checksum of data.
func Checksum(data []byte) uint32 { return Update(0, data) }
