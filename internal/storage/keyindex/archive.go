package keyindex

import (
	"encoding/binary"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// TenantHasher derives the keys of a restored tenant as the cluster that first stored them did.
type TenantHasher struct {
	Hasher   Hasher
	TenantID uint64
}

// MakeKey hashes raw.
func (h *TenantHasher) MakeKey(raw []byte) Key { return h.Hasher.MakeKey(h.TenantID, raw) }

// GetSecret returns the argument of NewHasher.
func (h Hasher) GetSecret() []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, h.secret[0]), h.secret[1])
}

// Encode appends h to buffer.
func (h *TenantHasher) Encode(buffer []byte) []byte {
	return codec.AppendUvarints(buffer, h.Hasher.secret[0], h.Hasher.secret[1], h.TenantID)
}

// DecodeTenantHasher is the inverse of TenantHasher.Encode. The caller checks reader.Err.
func DecodeTenantHasher(reader *codec.Reader) *TenantHasher {
	return &TenantHasher{Hasher{secret: [2]uint64{reader.ReadUvarint(), reader.ReadUvarint()}}, reader.ReadUvarint()}
}

// FilterPage returns a page with those keys of a page from Export that satisfy isSelected, and their highest
// commit time. The page is nil if there are none. An entry of EncodeReplacedFence becomes that fence, which can then
// follow the append of its key. It is safe for concurrent use.
func FilterPage(page []byte, isSelected func(Hash, Value) bool) (filtered []byte, lastTime int64, err error) {
	var selected []entry
	var prefixes prefixRange
	err = visitPage(page, func(current *entry, pageBounds *bounds) {
		key := *current
		if key.value.RecordCount == 0 && key.value.Digest > discardedDigest && !IsStreamsPage(page) {
			key = entry{Hash{key.hash[0], key.hash[1] - 1}, Value{CommitTime: int64(key.value.Digest)}}
		}
		if isSelected(key.hash, key.value) {
			selected, prefixes, lastTime = append(selected, key), pageBounds.prefixes, max(lastTime, key.value.CommitTime)
		}
	})
	if len(selected) == 0 {
		return nil, 0, err
	}
	return encodePage(page[0], selected, prefixes), lastTime, nil
}

// EncodeReplacedFence returns a page for Import that keeps the fence with token, which an append of key at commitTime
// is about to replace. Its entry has the next hash, so no lookup finds it, and an export that has missed the fence
// still reaches it. It has the commit time of the append, so it is copied and expires with the append's key.
func EncodeReplacedFence(key Key, token uint64, commitTime int64) []byte {
	kept := entry{Hash{key.Hash[0], key.Hash[1] + 1}, Value{CommitTime: commitTime, Digest: token}}
	return encodePage(envelopeVersion, []entry{kept}, prefixRange{key.Prefix, key.Prefix})
}

func encodePage(version byte, entries []entry, prefixes prefixRange) []byte {
	pageBounds := emptyBounds
	pageBounds.prefixes = prefixes
	for index := range entries {
		pageBounds.includeValue(&entries[index].value)
	}
	pageCodec := newEntryCodec(&pageBounds)
	page := pageBounds.appendEncoded(startEnvelope(version, maxPageOverheadBytes))
	var encoded [maxEntryBytes + entryPaddingBytes]byte
	for index := range entries {
		pageCodec.encodeEntry(encoded[:], &entries[index])
		page = append(page, encoded[:pageCodec.entryBytes]...)
	}
	return finishEnvelope(append(page, make([]byte, entryPaddingBytes)...))
}
