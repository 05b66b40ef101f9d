package bench

import (
	"encoding/binary"
	"encoding/hex"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/hollowmere/fairlog/client"
)

// outcome is the state of one append.
type outcome uint8

const (
	outcomeUnknown outcome = iota // Also the state of an append in flight.
	outcomeAcknowledged
	outcomeRefused
	outcomeResolvedStored
	outcomeResolvedAbsent
)

func (o outcome) isStored() bool { return o == outcomeAcknowledged || o == outcomeResolvedStored }

func (o outcome) String() string {
	return [...]string{"unknown", "acknowledged", "refused", "resolved as stored", "resolved as not stored"}[o]
}

const (
	outcomeBits = 3
	tenantBits  = 20 // Holds workload.MaxTenantCount.
	maxOffset   = 1<<(64-tenantBits-outcomeBits) - 1

	// chunkEntryCount is small because thousands of senders allocate their first chunk at the same instant.
	chunkEntryCount = 512

	randomKeyBytes = 32
	// keyChunkBytes is the size of an allocation that holds the text of consecutive random keys.
	keyChunkBytes = 64 * randomKeyBytes
)

// historyEntry is all that is kept of an append: its first offset, tenant index and outcome, from the high bits down.
type historyEntry uint64

func (e historyEntry) getOutcome() outcome    { return outcome(e & (1<<outcomeBits - 1)) }
func (e historyEntry) getTenantIndex() uint32 { return uint32(e >> outcomeBits & (1<<tenantBits - 1)) }
func (e historyEntry) getOffset() uint64      { return uint64(e >> (outcomeBits + tenantBits)) }

func (e *historyEntry) setOutcome(o outcome, offset uint64) {
	*e = historyEntry((offset<<tenantBits|uint64(e.getTenantIndex()))<<outcomeBits | uint64(o))
}

// history records the appends of one sender by sequence number, without pointers for the garbage
// collector to scan: 8 bytes for each, and 16 more for an ordered key. A random key is a function of
// the sequence number. Only the sender calls addEntry; an append's operation owns its entry until it is recorded.
type history struct {
	keySeeds       [2]uint64
	hasOrderedKeys bool
	entryCount     uint64
	entries        []*[chunkEntryCount]historyEntry
	orderedKeys    []*[chunkEntryCount]uuid.UUID
	// firstSequences has, for each second of the run, the first sequence number sent in or after it.
	firstSequences []uint64
	keyChunk       strings.Builder
}

// addEntry records an append that is about to be sent, and returns its entry and key.
func (h *history) addEntry(tenantIndex uint32, now time.Duration) (*historyEntry, string) {
	sequence := h.entryCount
	h.entryCount++
	for len(h.firstSequences) <= int(now/time.Second) {
		h.firstSequences = append(h.firstSequences, sequence)
	}
	if sequence%chunkEntryCount == 0 {
		h.entries = append(h.entries, new([chunkEntryCount]historyEntry))
		if h.hasOrderedKeys {
			h.orderedKeys = append(h.orderedKeys, new([chunkEntryCount]uuid.UUID))
		}
	}
	entry := h.getEntry(sequence)
	*entry = historyEntry(tenantIndex) << outcomeBits
	if !h.hasOrderedKeys {
		return entry, h.allocateRandomKey(sequence)
	}
	key := client.NewKey()
	h.orderedKeys[sequence/chunkEntryCount][sequence%chunkEntryCount] = uuid.MustParse(key)
	return entry, key
}

func (h *history) getEntry(sequence uint64) *historyEntry {
	return &h.entries[sequence/chunkEntryCount][sequence%chunkEntryCount]
}

func (h *history) getKey(sequence uint64) string {
	if h.hasOrderedKeys {
		return h.orderedKeys[sequence/chunkEntryCount][sequence%chunkEntryCount].String()
	}
	text := h.formatRandomKey(sequence)
	return string(text[:])
}

// allocateRandomKey returns the same string as getKey, as a part of keyChunk.
func (h *history) allocateRandomKey(sequence uint64) string {
	if h.keyChunk.Cap()-h.keyChunk.Len() < randomKeyBytes {
		h.keyChunk.Reset()
		h.keyChunk.Grow(keyChunkBytes)
	}
	text := h.formatRandomKey(sequence)
	h.keyChunk.Write(text[:])
	return h.keyChunk.String()[h.keyChunk.Len()-randomKeyBytes:]
}

func (h *history) formatRandomKey(sequence uint64) (text [randomKeyBytes]byte) {
	var random [randomKeyBytes / 2]byte
	binary.LittleEndian.PutUint64(random[:], generateSplitMix(h.keySeeds[0], sequence))
	binary.LittleEndian.PutUint64(random[8:], generateSplitMix(h.keySeeds[1], sequence))
	hex.Encode(text[:], random[:])
	return text
}

// isSentAfter reports whether the append was certainly sent after instant.
func (h *history) isSentAfter(sequence uint64, instant time.Duration) bool {
	if instant < 0 {
		return true
	}
	second := int(instant/time.Second) + 1
	return second < len(h.firstSequences) && sequence >= h.firstSequences[second]
}
