package server

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/batchpool"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/wire/grpccodec"
)

const (
	// maxSubmittedAppends is the number of a message's appends that are decoded before the event loop gets them.
	maxSubmittedAppends = 64
	// pieceBytes is what a stream reads at a time of a message that has no reservation.
	pieceBytes = 16 << 10
)

var errMalformedBatch = newStatusError(newInvalidArgument("malformed AppendBatch"))

// messageSource is the receiving side of a gRPC or framed stream. messageReader documents the methods.
type messageSource interface {
	readSize(maxBytes int) (int, error)
	appendBytes(buffer []byte, byteCount int) ([]byte, error)
}

// batchReader reads the messages of an appendStream, and splits them into appends.
//
// It does not wait for memory, because that would stop the other calls of its connection.
type batchReader struct {
	ctx       context.Context
	stream    *appendStream
	account   *tenantlimit.Account // Of the token.
	submitter *appendSubmitter
	appends   []encodedAppend // Scratch space of submitFields.
}

type encodedAppend struct {
	data []byte
	appendSummary
}

// pinnedMessage is a received message that appends alias. Its buffer is reused after the last one ends.
type pinnedMessage struct {
	referenceCount atomic.Int32
	account        *tenantlimit.Account
	buffer         *[]byte
	reservedBytes  int
}

var pinnedMessagePool batchpool.Pool[pinnedMessage]

func (m *pinnedMessage) release() {
	if m != nil && m.referenceCount.Add(-1) == 0 {
		grpccodec.Pool.Put(m.buffer)
		m.account.Release(tenantlimit.MessageBytes, m.reservedBytes)
		m.account, m.buffer = nil, nil
		pinnedMessagePool.Put(m)
	}
}

func newBatchReader(ctx context.Context, stream *appendStream) *batchReader {
	return &batchReader{ctx: ctx, stream: stream, account: stream.caller.account, submitter: newAppendSubmitter(ctx, stream)}
}

// readMessages returns nil when the client closes its side, or the error that ends the stream.
func (r *batchReader) readMessages(messages messageSource) error {
	interrupt := func(failure *fairlogv1.Failure) { r.stream.endReading(newStatusError(failure)) }
	for {
		sizeBytes, err := messages.readSize(maxRequestBytes)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		r.stream.caller.connection.chargeWork(r.account, tenantlimit.MessageWork)
		receiver := r.stream.caller.startReceive(interrupt)
		if message := r.pinMessage(sizeBytes); message != nil {
			err = r.readPinned(messages, message, sizeBytes)
		} else {
			err = r.readPieces(messages, sizeBytes)
		}
		if _ = receiver.finish(nil); err != nil {
			return err
		}
	}
}

// pinMessage returns nil if memory is scarce, because one queued append keeps its whole message.
func (r *batchReader) pinMessage(sizeBytes int) *pinnedMessage {
	reservedBytes := 2 * sizeBytes // The pool rounds up to a power of two.
	if holder := r.account.GetHolder(tenantlimit.MessageBytes); !holder.HasHeadroom() || !holder.TryAcquire(reservedBytes) {
		return nil
	}
	message := pinnedMessagePool.Get()
	message.account, message.buffer, message.reservedBytes = r.account, grpccodec.Pool.Get(sizeBytes), reservedBytes
	message.referenceCount.Store(1)
	return message
}

func (r *batchReader) readPinned(messages messageSource, message *pinnedMessage, sizeBytes int) error {
	defer message.release()
	data, err := messages.appendBytes((*message.buffer)[:0], sizeBytes)
	if err != nil {
		return err
	}
	if data, err = r.submitFields(data, message); err == nil && len(data) > 0 {
		return errMalformedBatch
	}
	return err
}

// readPieces holds at most one incomplete append of the message. Each admitted append gets its own copy.
func (r *batchReader) readPieces(messages messageSource, sizeBytes int) (err error) {
	pooled := grpccodec.Pool.Get(min(sizeBytes, 2*pieceBytes))
	defer func() { grpccodec.Pool.Put(pooled) }()
	var buffer, rest []byte
	var oversized *oversizedField
	for ; sizeBytes > 0; sizeBytes -= pieceBytes {
		readBytes := min(sizeBytes, pieceBytes)
		if smaller := pooled; len(rest)+readBytes > cap(*smaller) {
			pooled = grpccodec.Pool.Get(len(rest) + readBytes)
			rest = append((*pooled)[:0], rest...)
			grpccodec.Pool.Put(smaller)
		}
		if buffer, err = messages.appendBytes(append((*pooled)[:0], rest...), readBytes); err != nil {
			return err
		}
		if rest, oversized, err = r.submitPiece(buffer, oversized); err != nil {
			return err
		}
	}
	if len(rest) > 0 || oversized != nil {
		return errMalformedBatch
	}
	return nil
}

// submitPiece is submitFields for data that starts within oversized, unless that is nil. It returns the
// oversizedField in which data ends, if any. An oversized append fails alone.
func (r *batchReader) submitPiece(data []byte, oversized *oversizedField) (rest []byte, _ *oversizedField, err error) {
	for ; ; oversized = nil {
		if oversized == nil {
			if data, err = r.submitFields(data, nil); err != nil {
				return nil, nil, err
			}
			if oversized, data = findOversizedField(data); oversized == nil {
				return data, nil, nil
			}
		}
		var ok bool
		if data, ok = oversized.skipBytes(data, r.account); !ok {
			return nil, nil, errMalformedBatch
		}
		if oversized.remainingBytes > 0 {
			return data, oversized, nil
		}
		if oversized.isAppend {
			if !r.stream.acceptAppends(r.ctx, 1) {
				return nil, nil, context.Canceled
			}
			r.submitter.refuseOversized(&encodedAppend{appendSummary: oversized.summary})
		}
	}
}

// submitFields handles the complete fields at the start of an encoded AppendBatch, and returns the rest.
// message is nil if data is overwritten afterwards.
func (r *batchReader) submitFields(data []byte, message *pinnedMessage) (rest []byte, err error) {
	for {
		var ok bool
		if r.appends, data, ok = splitBatch(r.appends[:0], data); !ok {
			return nil, errMalformedBatch
		}
		if len(r.appends) == 0 {
			return data, nil
		}
		if !r.stream.acceptAppends(r.ctx, len(r.appends)) {
			return nil, context.Canceled
		}
		r.account.AwaitDecoding(r.ctx.Done(), estimateDecodingWork(r.appends))
		r.submitter.submitAppends(r.appends, message, nil)
		clear(r.appends)
	}
}

func estimateDecodingWork(appends []encodedAppend) (work time.Duration) {
	for index := range appends {
		work += tenantlimit.AppendWork + appends[index].estimateWork()
	}
	return work
}

// splitBatch adds up to maxSubmittedAppends appends of an encoded AppendBatch to appends, and returns
// the rest. It stops before an incomplete field.
func splitBatch(appends []encodedAppend, data []byte) (_ []encodedAppend, rest []byte, ok bool) {
	for len(data) > 0 && len(appends) < maxSubmittedAppends {
		if startsWithGroup(data) {
			return nil, nil, false
		}
		number, wireType, fieldBytes := protowire.ConsumeField(data)
		if fieldBytes < 0 {
			return appends, data, errors.Is(protowire.ParseError(fieldBytes), io.ErrUnexpectedEOF)
		}
		if number == appendsField {
			_, _, tagBytes := protowire.ConsumeTag(data)
			value, _ := protowire.ConsumeBytes(data[tagBytes:])
			summary, ok := scanAppend(value)
			if !ok || wireType != protowire.BytesType {
				return nil, nil, false
			}
			appends = append(appends, encodedAppend{slices.Clip(value), summary})
		}
		data = data[fieldBytes:]
	}
	return appends, data, true
}
