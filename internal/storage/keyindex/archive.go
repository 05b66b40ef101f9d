package keyindex

import "github.com/hollowmere/fairlog/internal/platform/codec"

// TenantHasher derives the keys of a restored tenant as the cluster that first stored them did.
type TenantHasher struct {
	Hasher   Hasher
	TenantID uint64
}

// MakeKey hashes raw.
func (h *TenantHasher) MakeKey(raw []byte) Key { return h.Hasher.MakeKey(h.TenantID, raw) }

// Encode appends h to buffer.
func (h *TenantHasher) Encode(buffer []byte) []byte {
	return codec.AppendUvarints(buffer, h.Hasher.secret[0], h.Hasher.secret[1], h.TenantID)
}

// DecodeTenantHasher is the inverse of TenantHasher.Encode. The caller checks reader.Err.
func DecodeTenantHasher(reader *codec.Reader) *TenantHasher {
	return &TenantHasher{Hasher{secret: [2]uint64{reader.ReadUvarint(), reader.ReadUvarint()}}, reader.ReadUvarint()}
}

// FilterPage returns a page with those keys of a page from Export that satisfy isSelected, and their highest
// commit time. The page is nil if there are none. It is safe for concurrent use.
func FilterPage(page []byte, isSelected func(Hash, Value) bool) (filtered []byte, lastTime int64, err error) {
	pageBounds, encoded, err := decodePage(page)
	if err != nil {
		return nil, 0, err
	}
	pageCodec := newEntryCodec(&pageBounds)
	filtered = pageBounds.appendEncoded(startEnvelope(maxPageOverheadBytes))
	headerBytes := len(filtered)
	var current entry
	for ; len(encoded) > entryPaddingBytes; encoded = encoded[pageCodec.entryBytes:] {
		if pageCodec.decodeEntry(encoded, &current); isSelected(current.hash, current.value) {
			filtered, lastTime = append(filtered, encoded[:pageCodec.entryBytes]...), max(lastTime, current.value.CommitTime)
		}
	}
	if len(filtered) == headerBytes {
		return nil, 0, nil
	}
	return finishEnvelope(append(filtered, make([]byte, entryPaddingBytes)...)), lastTime, nil
}

// Fence is a fence of a key, whose token is CommitTime.
type Fence struct {
	Key        Key
	CommitTime int64
}

// EncodeFences returns a page for Import with fences, which must not be empty, and their highest commit time.
func EncodeFences(fences []Fence) (page []byte, lastTime int64) {
	pageBounds := emptyBounds
	for _, fence := range fences {
		pageBounds.includeValue(&Value{CommitTime: fence.CommitTime})
		pageBounds.prefixes.includeRange(prefixRange{fence.Key.Prefix, fence.Key.Prefix})
	}
	pageCodec := newEntryCodec(&pageBounds)
	page = pageBounds.appendEncoded(startEnvelope(maxPageOverheadBytes))
	var encoded [maxEntryBytes + entryPaddingBytes]byte
	for _, fence := range fences {
		pageCodec.encodeEntry(encoded[:], &entry{fence.Key.Hash, Value{CommitTime: fence.CommitTime}})
		page = append(page, encoded[:pageCodec.entryBytes]...)
	}
	return finishEnvelope(append(page, make([]byte, entryPaddingBytes)...)), pageBounds.maxTime
}
