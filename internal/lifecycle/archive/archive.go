// Package archive defines the objects in which a cluster keeps its logs, and reads them.
//
// A segment has consecutive appends of one tenant, and names earlier segments, so that a log's last segment leads to
// all of them: its chain. A pack has the latest changes of many tenants of one group, and lasts until their chains
// have them. A catalog lists the tenants and their settings. Only a redaction changes an object.
// In format version 1 each is:
//
//	blocks    Zstandard frames with content checksums
//	manifest  one such frame, of an archivepb.Manifest
//	footer    the manifest's size and the version, 4 little-endian bytes each, and "FLAR"
//
// docs/formats/archive.md has the names. The package's I/O blocks, and it starts no goroutine.
package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync"
	"unsafe"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

const (
	// An object has the lowest version whose readers understand all its parts.
	baseVersion       = 1
	descriptorVersion = 2 // A part has a LogDescriptor.
	latestVersion     = 3 // A part's log needs the cluster's format version 5.

	magic       = "FLAR"
	footerBytes = 12
	// suffixBytes covers the manifests of most objects, so that one request reads them.
	suffixBytes = 16 << 10
	// maxFrameBytes covers the largest append and the largest catalog.
	maxFrameBytes = 64 << 20
	// ManifestMemoryBytes is about the most memory of a segment's decoded manifest.
	ManifestMemoryBytes = 16 << 10
	// ScanAttemptCount is the argument of WithRetries for a job that repeats hundreds of reads after one has failed.
	ScanAttemptCount = 4
)

// ErrCorrupt reports an object that is damaged or does not continue its log.
var ErrCorrupt = errors.New("the archive is damaged")

// The options are constant and valid.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2),
			zstd.WithWindowSize(BlockBytes), zstd.WithLowerEncoderMem(true))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxFrameBytes), zstd.WithDecoderConcurrency(0))
		return decoder
	})
)

// Archive is the objects of one cluster. It is safe for concurrent use.
type Archive struct {
	bucket    objectstore.Bucket // Requires the marker.
	root      string
	manifests *lru.Cache[string, *archivepb.Manifest] // Of segments.

	readLimitBytes int // 0 for none.
}

// Open returns the archive with id, which caches cachedManifestCount manifests. It does not access bucket.
// Its methods fail with objectstore.ErrMarkerMissing while bucket lacks the archive.
func Open(bucket objectstore.Bucket, id string, cachedManifestCount int) *Archive {
	manifests, _ := lru.New[string, *archivepb.Manifest](max(cachedManifestCount, 1))
	return &Archive{bucket: objectstore.RequireMarker(bucket, id+"/"+markerName), root: id + "/", manifests: manifests}
}

// withoutCachedManifests returns a view that notices the segments which have been deleted or damaged.
func (a *Archive) withoutCachedManifests() *Archive {
	uncached := *a
	uncached.manifests, _ = lru.New[string, *archivepb.Manifest](linkFanout)
	return &uncached
}

// WithRetries returns a view that makes up to attemptCount attempts at each read.
func (a *Archive) WithRetries(attemptCount int) *Archive {
	retrying := *a
	retrying.bucket = objectstore.RetryReads(a.bucket, attemptCount)
	return &retrying
}

// GetID returns the archive's ID.
func (a *Archive) GetID() string { return strings.TrimSuffix(a.root, "/") }

func newCorruptError(name, format string, arguments ...any) error {
	return fmt.Errorf("%w: object %s %s", ErrCorrupt, name, fmt.Sprintf(format, arguments...))
}

// readManifestFrame takes the frame and its footer from one response, because the object can be replaced between two.
func (a *Archive) readManifestFrame(name string) ([]byte, error) {
	for requestedBytes := suffixBytes; ; {
		suffix, err := a.bucket.GetSuffix(a.root+name, requestedBytes)
		if err != nil {
			return nil, err
		}
		if len(suffix) < footerBytes || string(suffix[len(suffix)-len(magic):]) != magic {
			return nil, newCorruptError(name, "does not end with %q", magic)
		}
		footer := suffix[len(suffix)-footerBytes:]
		if version := binary.LittleEndian.Uint32(footer[4:]); version < baseVersion || version > latestVersion {
			return nil, fmt.Errorf("object %s has format version %d, expected %d to %d", name, version, baseVersion, latestVersion)
		}
		neededBytes := int(binary.LittleEndian.Uint32(footer)) + footerBytes
		if neededBytes <= len(suffix) {
			return suffix[len(suffix)-neededBytes : len(suffix)-footerBytes], nil
		}
		if len(suffix) < requestedBytes || neededBytes > maxFrameBytes {
			return nil, newCorruptError(name, "lacks its manifest of %d bytes", neededBytes-footerBytes)
		}
		requestedBytes = neededBytes
	}
}

// ReadManifest returns the manifest of an object.
func (a *Archive) ReadManifest(name string) (*archivepb.Manifest, error) {
	frame, err := a.readManifestFrame(name)
	if err != nil {
		return nil, err
	}
	manifest := new(archivepb.Manifest)
	encoded, err := getDecoder().DecodeAll(frame, nil)
	if err == nil {
		err = manifest.UnmarshalVT(encoded)
	}
	switch {
	case err != nil:
		return nil, newCorruptError(name, "has an invalid manifest: %v", err)
	case manifest.Name != name && getBackupName(manifest.Name) != name:
		return nil, newCorruptError(name, "has the manifest of %.128q", manifest.Name)
	}
	return manifest, nil
}

// Block is a block of an object.
type Block struct {
	*archivepb.Block
	ObjectName string

	lostFenceTime  int64                   // See metadata.GetLostFenceTime.
	keptFenceTimes map[keyindex.Hash]int64 // See History.IncludeEarlierFences.
	isOmitted      bool                    // Only the fences in keptFenceTimes belong to the log.
}

// GetStoredBytes returns the size of a block's appends.
func (b Block) GetStoredBytes() int { return int(b.End.GetByte() - b.Start.GetByte()) }

// ReadBlock returns the content of a block.
func (a *Archive) ReadBlock(block Block) ([]byte, error) {
	data, _, err := a.readFrame(block)
	return data, err
}

func (a *Archive) readFrame(block Block) (data []byte, redactedTime int64, err error) {
	if err := a.checkReadLimit(block); err != nil {
		return nil, 0, err
	}
	frame := bufferpool.Allocate(int(min(block.SizeBytes, maxFrameBytes)))
	defer frame.Release()
	if err := readObjectOrBackup(block.ObjectName, func(name string) (err error) {
		encoded, err := a.downloadBlock(name, block.Position, frame.Data)
		if err != nil {
			return err
		}
		if data, err = getDecoder().DecodeAll(encoded, nil); err != nil {
			return newCorruptError(name, "has an invalid block at position %d: %v", block.Position, err)
		}
		return nil
	}); err != nil {
		a.manifests.Remove(block.ObjectName) // The next search notices if the segment is missing.
		return nil, 0, err
	}
	return data, decodeRedactedTime(frame.Data), nil
}

// ReadAppends returns the content of a block of appends, and the verified appends, which are not nil. A redacted block
// lacks its first appends, or all.
func (a *Archive) ReadAppends(block Block) (data []byte, appends []record.Append, err error) {
	data, appends, _, err = a.ReadAppendsAndRedaction(block)
	return data, appends, err
}

// ReadAppendsAndRedaction is ReadAppends, and also describes the appends that the block lacks.
func (a *Archive) ReadAppendsAndRedaction(block Block) (data []byte, appends []record.Append, redaction Redaction, err error) {
	if data, redaction.LastTime, err = a.readFrame(block); err != nil {
		return nil, nil, Redaction{}, err
	}
	offset, rest := block.Start.GetOffset(), data
	if redaction.LastTime != 0 {
		offset = block.End.GetOffset()
		if first, _, err := record.DecodeEnvelope(data); err == nil {
			offset = min(max(first.FirstOffset, block.Start.GetOffset()), offset)
		}
		redaction.EndOffset = offset
	}
	appends = make([]record.Append, 0, min(block.End.GetOffset()-offset, uint64(len(data))/uint64(unsafe.Sizeof(record.Append{}))))
	for len(rest) > 0 {
		stored, sizeBytes, err := record.Decode(rest)
		if err != nil || stored.FirstOffset != offset {
			break
		}
		appends, offset, rest = append(appends, stored), stored.GetEndOffset(), rest[sizeBytes:]
	}
	if len(rest) > 0 || offset != block.End.GetOffset() {
		return nil, nil, Redaction{}, newCorruptError(block.ObjectName, "has no valid append at offset %d", offset)
	}
	return data, appends, redaction, nil
}

// DecodeBoundary converts b, which may be nil.
func DecodeBoundary(b *archivepb.Boundary) logstore.Boundary {
	return logstore.Boundary{Offset: b.GetOffset(), Byte: b.GetByte(), PreviousCommitTime: b.GetPreviousCommitTime()}
}

func encodeBoundary(b logstore.Boundary) *archivepb.Boundary {
	return &archivepb.Boundary{Offset: b.Offset, Byte: b.Byte, PreviousCommitTime: b.PreviousCommitTime}
}

// NextBoundaries has the ends of the append and of the block that follow a boundary.
type NextBoundaries struct{ AppendEnd, BlockEnd logstore.Boundary }

// AdvanceBoundary returns the end of stored, which starts at start.
func AdvanceBoundary(start logstore.Boundary, stored *record.Append) logstore.Boundary {
	return logstore.Boundary{
		Offset: stored.GetEndOffset(), Byte: stored.FirstByte + uint64(stored.GetStoredSize()),
		PreviousCommitTime: max(start.PreviousCommitTime, stored.CommitTime),
	}
}
