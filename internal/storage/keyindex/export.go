package keyindex

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	cursorBytes = 16
	limitBytes  = 8 // Of the suffix of a cursor of ExportPresent.
	// streamsCursorPrefix is shorter than limitBytes, so the length of a cursor shows it.
	streamsCursorPrefix = "s"
	// maxPageOverheadBytes covers a page's version, bounds, padding and checksum.
	maxPageOverheadBytes = 1 + 8*binary.MaxVarintLen64 + entryPaddingBytes + checksumBytes
)

// Export reads one page of the log's flushed, unexpired keys with CommitTime >= sinceTime, in hash
// order, and then the same of its streams. A nil cursor starts the export, and a nil nextCursor ends it. The cursor is a hash, so merges
// and restarts between pages do no harm. A page may hold no keys. It has at most maxBytes bytes, unless
// that is too small for one key, and at most 256 KiB. The caller bounds the number of its outstanding calls.
func (x *Index) Export(logID uint64, sinceTime int64, cursor []byte, maxBytes int, done func(page, nextCursor []byte, err error)) {
	x.exportPage(logID, sinceTime, 0, cursor, maxBytes, false, done)
}

// PutPosition is a point in the sequence of keys that one Index has stored. The zero value precedes all its keys.
type PutPosition uint64

// GetPutPosition returns the position of the next key.
func (x *Index) GetPutPosition() PutPosition { return PutPosition(x.putCount + 1) }

// ExportPresent is Export, but ends at about the highest hash that the log had at the first page. An import adds keys
// in hash order, so an Export beside it could last as long as the import. Export accepts its cursors too.
// It omits the runs that have only keys from before the position first.
func (x *Index) ExportPresent(
	logID uint64, sinceTime int64, first PutPosition, cursor []byte, maxBytes int, done func(page, nextCursor []byte, err error),
) {
	x.exportPage(logID, sinceTime, first, cursor, maxBytes, true, done)
}

// exportPage exports the log's keys, and then the entries of its streams, whose cursors start with streamsCursorPrefix.
func (x *Index) exportPage(
	logID uint64, sinceTime int64, first PutPosition, cursor []byte, maxBytes int, isLimited bool, done func(page, nextCursor []byte, err error),
) {
	namespace, prefix := logID, []byte(nil)
	if len(cursor)%limitBytes == len(streamsCursorPrefix) && bytes.HasPrefix(cursor, []byte(streamsCursorPrefix)) {
		namespace, prefix, cursor = logID|streamsBit, []byte(streamsCursorPrefix), cursor[len(streamsCursorPrefix):]
	}
	x.exportSection(namespace, sinceTime, first, cursor, maxBytes, isLimited && len(cursor) == 0, func(page, nextCursor []byte, err error) {
		if nextCursor != nil {
			nextCursor = append(prefix, nextCursor...)
		} else if err == nil && namespace == logID && x.hasFlushedStreams(logID) {
			nextCursor = []byte(streamsCursorPrefix)
		}
		done(page, nextCursor, err)
	})
}

func (x *Index) exportSection(
	logID uint64, sinceTime int64, first PutPosition, cursor []byte, maxBytes int, findsLimit bool, done func(page, nextCursor []byte, err error),
) {
	var startHash Hash
	var limit []byte // Empty, or the highest first word of a hash to export.
	if len(cursor) == cursorBytes || len(cursor) == cursorBytes+limitBytes {
		startHash, limit = Hash{binary.BigEndian.Uint64(cursor), binary.BigEndian.Uint64(cursor[8:])}, bytes.Clone(cursor[cursorBytes:])
	} else if len(cursor) != 0 {
		err := fmt.Errorf("key export cursor has %d bytes, expected %d or %d", len(cursor), cursorBytes, cursorBytes+limitBytes)
		x.loop.Post(func() { done(nil, nil, err) })
		return
	}
	log := x.getLog(logID)
	sinceTime, maxBytes = max(sinceTime, log.horizon), max(0, min(maxBytes, stepBytes))
	var selected []*probe
	for index, p := range x.getProbes(logID, log) {
		if p.maxTime >= sinceTime && PutPosition(x.runs[p.runIndex].lastPutCount) >= first {
			selected = append(selected, &log.probes[index])
		}
	}
	candidates := x.acquireCandidates(selected)
	var page, nextCursor []byte
	var err error
	x.ioScheduler.Go(ioscheduler.Read, maxBytes+len(candidates)*searchBlocks*blockBytes, func() {
		page, nextCursor, err = readPage(getPageVersion(logID), candidates, sinceTime, startHash, maxBytes)
		if findsLimit && nextCursor != nil {
			limit, err = findHashLimit(candidates)
		}
	}, func() {
		x.releaseCandidates(candidates)
		if nextCursor == nil || len(limit) > 0 && bytes.Compare(nextCursor[:limitBytes], limit) > 0 {
			done(page, nil, err)
		} else {
			done(page, append(nextCursor, limit...), err)
		}
	})
}

// findHashLimit returns an encoded bound that the first word of no hash of candidates exceeds. It bisects that word's
// highest limitBitCount bits.
func findHashLimit(candidates []candidate) (_ []byte, err error) {
	const limitBitCount = 24
	const lowBits = uint64(1)<<(64-limitBitCount) - 1
	limit := lowBits
	for _, c := range slices.Backward(candidates) { // The newest run of an import has the highest hashes.
		hasHashFrom := func(word uint64) (found bool) {
			reader := newRunReader(c.run, searchBlocks)
			if err == nil {
				err = reader.seekHash(c.sectionIndex, Hash{word})
			}
			if err == nil {
				found, err = reader.readEntry(&entry{})
			}
			return found
		}
		if limit == math.MaxUint64 || !hasHashFrom(limit+1) {
			continue
		}
		var word uint64
		for bit := uint64(1) << 63; bit > lowBits; bit >>= 1 {
			if hasHashFrom(word | bit) {
				word |= bit
			}
		}
		limit = word | lowBits
	}
	return binary.BigEndian.AppendUint64(nil, limit), err
}

func getPageVersion(logID uint64) byte {
	if logID&streamsBit != 0 {
		return streamsPageVersion
	}
	return envelopeVersion
}

// IsStreamsPage reports whether a page has entries of streams, which releases before cluster format version 4 refuse.
func IsStreamsPage(page []byte) bool { return len(page) > 0 && page[0] == streamsPageVersion }

// selectNamespace returns the ID under which the entries of page belong to the log.
func selectNamespace(logID uint64, page []byte) uint64 {
	if IsStreamsPage(page) {
		return logID | streamsBit
	}
	return logID
}

func readPage(version byte, candidates []candidate, sinceTime int64, startHash Hash, maxBytes int) (page, nextCursor []byte, err error) {
	pageBounds, totalKeyCount := emptyBounds, uint64(0)
	for _, c := range candidates {
		pageBounds.includeBounds(&c.run.sections[c.sectionIndex].bounds)
		totalKeyCount += uint64(c.run.sections[c.sectionIndex].keyCount)
	}
	var merged mergingReader
	for _, c := range candidates {
		expectedBytes := uint64(maxBytes) * uint64(c.run.sections[c.sectionIndex].keyCount) / totalKeyCount
		reader := newRunReader(c.run, int(expectedBytes/blockBytes)+1)
		if err := reader.seekHash(c.sectionIndex, startHash); err != nil {
			return nil, nil, err
		}
		if err := merged.addReader(reader); err != nil {
			return nil, nil, err
		}
	}
	pageCodec := newEntryCodec(&pageBounds)
	page = pageBounds.appendEncoded(startEnvelope(version, maxPageOverheadBytes))
	var current entry
	var encoded [maxEntryBytes + entryPaddingBytes]byte
	// Keys below sinceTime count toward the limit, so that it also bounds the bytes read.
	for remainingCount := max(1, (maxBytes-maxPageOverheadBytes)/pageCodec.entryBytes); ; remainingCount-- {
		found, err := merged.readEntry(&current)
		if err != nil {
			return nil, nil, err
		}
		if !found {
			break
		}
		if remainingCount == 0 {
			nextCursor = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, current.hash[0]), current.hash[1])
			break
		}
		if current.value.CommitTime >= sinceTime {
			pageCodec.encodeEntry(encoded[:], &current)
			page = append(page, encoded[:pageCodec.entryBytes]...)
		}
	}
	return finishEnvelope(append(page, make([]byte, entryPaddingBytes)...)), nextCursor, nil
}

// decodePage verifies page, and returns its bounds and its entries with their padding.
func decodePage(page []byte) (bounds, []byte, error) {
	reader, err := openEnvelope("page", page, streamsPageVersion)
	if err != nil {
		return bounds{}, nil, err
	}
	pageBounds := readBounds(&reader)
	sizeBytes := reader.Len() - entryPaddingBytes
	if sizeBytes < 0 || sizeBytes%newEntryCodec(&pageBounds).entryBytes != 0 || sizeBytes > 0 && pageBounds.prefixes.last.isBelow(pageBounds.prefixes.first) {
		return bounds{}, nil, fmt.Errorf("key index page of %d bytes is malformed: %w", len(page), vfs.ErrCorrupt)
	}
	return pageBounds, reader.PeekRest(), nil
}

// ValidatePage returns the error that Import would return for page. It is safe for concurrent use.
func ValidatePage(page []byte) error {
	_, _, err := decodePage(page)
	return err
}

// Import puts the keys of a page from Export, which may come from another log. After an error it has put none.
func (x *Index) Import(logID uint64, page []byte) error {
	logID = selectNamespace(logID, page)
	return visitPage(page, func(current *entry, pageBounds *bounds) {
		x.putEntry(logID, current.hash, current.value, pageBounds.prefixes)
	})
}

func visitPage(page []byte, visit func(*entry, *bounds)) error {
	pageBounds, encoded, err := decodePage(page)
	if err != nil {
		return err
	}
	pageCodec := newEntryCodec(&pageBounds)
	var current entry
	for ; len(encoded) > entryPaddingBytes; encoded = encoded[pageCodec.entryBytes:] {
		pageCodec.decodeEntry(encoded, &current)
		visit(&current, &pageBounds)
	}
	return nil
}

// DiscardKeysFrom marks each key of a page from Export whose append starts at or above offset as absent.
// It returns a commit time that no key of the page exceeds.
func (x *Index) DiscardKeysFrom(logID uint64, page []byte, offset uint64) (lastTime int64, err error) {
	logID = selectNamespace(logID, page)
	err = visitPage(page, func(current *entry, pageBounds *bounds) {
		if value := &current.value; value.RecordCount > 0 && value.FirstOffset >= offset {
			*value = Value{CommitTime: value.CommitTime + 1, Digest: discardedDigest}
			x.putEntry(logID, current.hash, *value, pageBounds.prefixes)
		}
		lastTime = max(lastTime, current.value.CommitTime)
	})
	return lastTime, err
}
