package fairlogv1

import (
	"crypto/sha256"
	"encoding/binary"
	"regexp"
	"time"
)

// Limits of consumers.
const (
	MaxConsumerNameBytes = 128
	MaxConsumerCount     = 100  // Of one tenant.
	MaxLagPageSize       = 1000 // The tenants that one GetConsumerLag covers.
	MaxBatchedPutCount   = 1000 // Of one PutConsumers.
	MinHeartbeatInterval = 100 * time.Millisecond
	MaxHeartbeatInterval = 10 * time.Minute
)

var consumerNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// ValidateConsumerName returns the refusal of an invalid name, or nil.
func ValidateConsumerName(name string) *Failure {
	if len(name) > MaxConsumerNameBytes || !consumerNamePattern.MatchString(name) {
		return NewRefusal(Reason_INVALID_ARGUMENT,
			"the consumer's name is %.128q (%d bytes): expected 1 to %d letters, digits, '.', '_' and '-', starting with a letter or digit",
			name, len(name), MaxConsumerNameBytes)
	}
	return nil
}

// ValidatePart returns the refusal of an invalid part, or nil. Two zeros select every tenant.
func ValidatePart(partIndex, partCount uint32) *Failure {
	if partIndex >= max(partCount, 1) {
		return NewRefusal(Reason_INVALID_ARGUMENT, "part_index is %d: expected a value below part_count, which is %d", partIndex, partCount)
	}
	return nil
}

// FindPartIndex returns the part of tenant among partCount parts. The result must be the same in every release.
func FindPartIndex(tenant string, partCount uint32) uint32 {
	if partCount <= 1 {
		return 0
	}
	digest := sha256.Sum256([]byte(tenant))
	return uint32(binary.BigEndian.Uint64(digest[:]) % uint64(partCount))
}
