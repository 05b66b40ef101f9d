//go:build !amd64

package crc32c

func updatePrefix(checksum uint32, data []byte) (_ uint32, rest []byte) { return checksum, data }
