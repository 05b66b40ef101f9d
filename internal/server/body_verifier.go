package server

import (
	"github.com/cespare/xxhash/v2"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// maxLengthPrefixBytes is the size of the varint for fairlogv1.MaxPayloadBytes.
const maxLengthPrefixBytes = 4

// bodyVerifier checks an uploaded body against its header, chunk by chunk and without buffering.
type bodyVerifier struct {
	expectedRecordCount uint32
	expectedDigest      uint64
	remainingBodyBytes  int

	hash                 xxhash.Digest
	recordCount          uint32
	payloadBytes         int
	remainingRecordBytes int
	length, prefixBytes  int // Of the length prefix that is being read.
}

func newBodyVerifier(recordCount, bodyBytes uint32, digest uint64) *bodyVerifier {
	verifier := &bodyVerifier{expectedRecordCount: recordCount, expectedDigest: digest, remainingBodyBytes: int(bodyBytes)}
	verifier.hash.Reset()
	return verifier
}

// addChunk checks the next bytes, and with the last ones the whole body. chunk must not extend past the body.
func (v *bodyVerifier) addChunk(chunk []byte) *fairlogv1.Failure {
	_, _ = v.hash.Write(chunk)
	v.remainingBodyBytes -= len(chunk)
	for len(chunk) > 0 {
		if v.remainingRecordBytes > 0 {
			skippedBytes := min(v.remainingRecordBytes, len(chunk))
			v.remainingRecordBytes -= skippedBytes
			chunk = chunk[skippedBytes:]
			continue
		}
		if failure := v.addPrefixByte(chunk[0]); failure != nil {
			return failure
		}
		chunk = chunk[1:]
	}
	switch {
	case v.remainingBodyBytes > 0:
		return nil
	case v.remainingRecordBytes > 0 || v.prefixBytes > 0:
		return newInvalidArgument("the body ends inside a record")
	case v.recordCount != v.expectedRecordCount:
		return newInvalidArgument("the body has %d records, but record_count is %d", v.recordCount, v.expectedRecordCount)
	case v.hash.Sum64() != v.expectedDigest:
		return newInvalidArgument("the body has the XXH64 %#x, but digest is %#x", v.hash.Sum64(), v.expectedDigest)
	}
	return nil
}

func (v *bodyVerifier) addPrefixByte(value byte) *fairlogv1.Failure {
	// Equal records must have equal digests, so only the shortest encoding of a length is valid.
	if v.prefixBytes == maxLengthPrefixBytes || v.prefixBytes > 0 && value == 0 {
		return newInvalidArgument("the length of record %d is not a minimal varint of at most %d bytes", v.recordCount, maxLengthPrefixBytes)
	}
	v.length |= int(value&0x7f) << (7 * v.prefixBytes)
	if v.prefixBytes++; value >= 0x80 {
		return nil
	}
	v.recordCount++
	v.payloadBytes += v.length
	v.remainingRecordBytes, v.length, v.prefixBytes = v.length, 0, 0
	if v.recordCount > v.expectedRecordCount {
		return newInvalidArgument("the body has more records than record_count %d", v.expectedRecordCount)
	}
	if v.payloadBytes > fairlogv1.MaxPayloadBytes {
		return newTooLarge("records have at least %d bytes, above the limit of %d per append", v.payloadBytes, fairlogv1.MaxPayloadBytes)
	}
	return nil
}
