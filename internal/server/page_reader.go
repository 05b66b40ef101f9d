package server

import (
	"context"
	"errors"
	"hash/crc32"
	"io"
	"iter"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// A page with a reservation is only a cache of its log. It is sent in copied pieces, so it can be dropped while other reads
// need its memory, and be read again once its client has taken the last piece. See journal/stalled-readers.md.

// A page is kept for maxHoldTime, unless its client takes no piece for minIdleTime. That doubles with each drop, so that a distant client causes few reads.
const (
	minIdleTime = 50 * time.Millisecond
	maxHoldTime = 500 * time.Millisecond
)

var errPageChanged = errors.New("the log no longer has the records of a partly sent response")

// recordEncoder returns the encoding of records, which start the response if isFirst is set. It must be deterministic, and
// the results for consecutive appends must add up to the result for all of them. Each slice is valid until the next.
type recordEncoder func(records []*fairlogv1.Record, isFirst bool) iter.Seq[[]byte]

// encodingPosition identifies a prefix of a response's encoded records.
type encodingPosition struct {
	sizeBytes int
	checksum  uint32
}

// pageCheckpoint is a record boundary from which a response can be read again.
type pageCheckpoint struct {
	encodingPosition
	cursor         uint64 // The offset of the next record, or its version in a read of a stream.
	remainingCount int    // Of the response's records.
}

// pageReader returns the encoded records of one response. A repeated read can be shorter than the first, so it has one part at a time.
type pageReader struct {
	ctx          context.Context
	encode       recordEncoder
	request      *fairlogv1.ReadRequest
	idleTime     time.Duration
	streamPrefix string

	mutex      sync.Mutex
	part       *page // Nil while none is in memory.
	start, end pageCheckpoint
	decoded    encodingPosition // Of unread. It precedes returned after a drop.
	returned   encodingPosition
	unread     []byte
	nextSlice  func() ([]byte, bool)
	stopSlices func()
	copyTime   time.Time // Of the last piece.
	holdTimer  *time.Timer
}

// newPageReader takes the records and the reservation of source. The caller must call startPart, and finally release.
func newPageReader(ctx context.Context, source *page, encode recordEncoder) *pageReader {
	r := &pageReader{ctx: ctx, encode: encode, request: source.request, idleTime: minIdleTime, streamPrefix: source.streamPrefix}
	r.request.LogEpoch, r.request.Since, r.request.ReservedBytes = source.LogEpoch, nil, 0
	r.start = pageCheckpoint{cursor: r.getCursor(source.Records[0]), remainingCount: len(source.Records)}
	return r
}

func (r *pageReader) getCursor(record *fairlogv1.Record) uint64 {
	if r.request.Stream != nil {
		return record.StreamVersion
	}
	return record.Offset
}

// startPart takes over part, whose records follow r.start, and keeps it longer by extraTime.
func (r *pageReader) startPart(part *page, extraTime time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	records := part.Records[:min(len(part.Records), r.start.remainingCount)]
	r.end = pageCheckpoint{cursor: r.start.cursor + uint64(len(records)), remainingCount: r.start.remainingCount - len(records)}
	if r.request.Stream.GetBackward() {
		r.end.cursor = r.start.cursor - uint64(len(records))
	}
	r.part, r.decoded, part.Records = part, r.start.encodingPosition, nil
	r.nextSlice, r.stopSlices = iter.Pull(r.encode(selectStreamPrefix(records, r.streamPrefix), r.start.sizeBytes == 0))
	table := getCaller(r.ctx).connection.table
	holdDeadline := time.Now().Add(maxHoldTime + extraTime)
	r.holdTimer = time.AfterFunc(r.idleTime+extraTime, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.part != part || part.reservedBytes == 0 {
			return
		}
		if remaining := min(r.idleTime-time.Since(r.copyTime), time.Until(holdDeadline)); remaining > 0 {
			r.holdTimer.Reset(remaining)
			return
		}
		holder := part.account.GetHolder(tenantlimit.ResponseBytes)
		isShorteningPages := table.shortenedPageCount.Load() > part.shortenedCount && computePageLimit(holder.Pool) < defaultReadBytes
		if (holder.IsDelayingOthers() || isShorteningPages) && !table.retainsPages.Load() {
			r.releasePart()
			r.idleTime = min(2*r.idleTime, maxHoldTime)
		} else {
			r.holdTimer.Reset(r.idleTime)
		}
	})
}

func (r *pageReader) release() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.releasePart()
}

// releasePart requires r.mutex.
func (r *pageReader) releasePart() {
	if r.part != nil {
		r.holdTimer.Stop()
		r.stopSlices()
		part := r.part
		r.part, r.unread, r.nextSlice, r.stopSlices = nil, nil, nil, nil
		part.release() // Last, because another read can take the memory at once.
	}
}

// readPart reads the records from r.start again. The client is waiting for them, so a busy node does not end the response.
func (r *pageReader) readPart() error {
	c, request := getCaller(r.ctx), r.request.CloneVT()
	if request.Offset = r.start.cursor; request.Stream != nil {
		request.Offset, request.Stream.FromVersion = 0, r.start.cursor
	}
	ctx, cancel := withDefaultTimeout(r.ctx, sendTimeout)
	defer cancel()
	part, failure := c.server.fetchPage(ctx, request, readMode{})
	if failure != nil {
		return newStatusError(failure)
	}
	if part.LogEpoch != request.LogEpoch || len(part.Records) == 0 || r.getCursor(part.Records[0]) != r.start.cursor {
		part.release()
		return errPageChanged
	}
	// The tenant first pays for this read, and for encoding again what has been sent.
	part.account.ChargeWork(time.Duration(r.returned.sizeBytes-r.start.sizeBytes) * tenantlimit.ByteWork / 2)
	r.startPart(part, min(part.account.GetDelay(), maxHoldTime))
	return nil
}

// Read implements io.Reader. It fails unless a repeated read has the bytes that it has returned before.
func (r *pageReader) Read(buffer []byte) (int, error) {
	for {
		byteCount, err := r.copyFromPart(buffer)
		if byteCount > 0 || err != nil {
			return byteCount, err
		}
		if err := r.readPart(); err != nil {
			return 0, err
		}
	}
}

// copyFromPart returns 0 and no error if the next part must be read.
func (r *pageReader) copyFromPart(buffer []byte) (byteCount int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for r.part != nil && byteCount < len(buffer) {
		if len(r.unread) == 0 {
			var ok bool
			if r.unread, ok = r.nextSlice(); !ok {
				r.releasePart()
				r.start, r.start.encodingPosition = r.end, r.decoded
			}
			continue
		}
		skippedBytes := r.returned.sizeBytes - r.decoded.sizeBytes
		stepBytes := min(skippedBytes, len(r.unread))
		if skippedBytes == 0 {
			stepBytes = copy(buffer[byteCount:], r.unread)
			byteCount += stepBytes
		}
		r.decoded = encodingPosition{r.decoded.sizeBytes + stepBytes, crc32.Update(r.decoded.checksum, crc32.IEEETable, r.unread[:stepBytes])}
		if r.unread = r.unread[stepBytes:]; skippedBytes == 0 {
			r.returned = r.decoded
		} else if stepBytes == skippedBytes && r.decoded != r.returned {
			return 0, errPageChanged
		}
	}
	if r.copyTime = time.Now(); r.start.remainingCount > 0 {
		return byteCount, nil
	} else if r.decoded != r.returned {
		return 0, errPageChanged
	}
	return byteCount, io.EOF
}

// sendPieces passes prefix, the records and suffix to write, in pieces of pieceBytes but for the last.
// It resets the call if it cannot complete the response, which no status can follow.
func (r *pageReader) sendPieces(prefix, suffix []byte, pieceBytes int, write func(piece []byte, isLast bool) error) error {
	buffer := bufferpool.Allocate(pieceBytes)
	for filledBytes, isLast := copy(buffer.Data, prefix), false; !isLast; filledBytes = 0 {
		byteCount, err := io.ReadFull(r, buffer.Data[filledBytes:])
		piece := buffer.Data[:filledBytes+byteCount]
		if isLast = errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF); isLast {
			piece, err = append(piece, suffix...), nil
		}
		if err == nil {
			if err = write(piece, isLast); err != nil && !errors.Is(err, errPageChanged) {
				return err // The transport can still read the buffer.
			}
		}
		if err != nil {
			if c := getCaller(r.ctx); r.ctx.Err() == nil {
				if c.resetCall(); c.stream != nil {
					<-r.ctx.Done() // Until gRPC has dropped the stream, it would send a status.
				}
			}
			return err
		}
	}
	buffer.Release()
	return nil
}
