package server

import (
	"context"
	"encoding/binary"
	"iter"
	"reflect"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// lockedStream lets several goroutines send on one stream.
type lockedStream struct {
	grpc.ServerStream
	mutex sync.Mutex
	// pageError is that of a partly sent page. Nothing may follow it, because the client would take that for the page's remainder.
	pageError error
}

func (s *lockedStream) SendMsg(message any) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sendLocked(message)
}

// sendLocked requires s.mutex.
func (s *lockedStream) sendLocked(message any) error {
	if s.pageError != nil {
		return s.pageError
	}
	return s.ServerStream.SendMsg(message)
}

// sendPage sends envelope with the records of result in recordsField, and releases result. It returns once gRPC has written the message.
func sendPage(call *lockedStream, result *page, recordsField protowire.Number, envelope sizedMessage) error {
	ctx, omitsRepeats := call.Context(), result.omitsRepeats
	if result.reservedBytes == 0 || len(result.Records) == 0 {
		result.release()
		records := result.Records
		result.Records = nil
		tracked := encodePage(records, recordsField, envelope, omitsRepeats)
		if err := call.SendMsg(tracked); err != nil {
			return err
		}
		return tracked.awaitWritten(ctx)
	}
	recordsBytes := 0 // Of the last part.
	reader := newPageReader(ctx, result, func(records []*fairlogv1.Record, _ bool) iter.Seq[[]byte] {
		encoded := encodePage(records, recordsField, new(fairlogv1.Empty), omitsRepeats)
		recordsBytes = encoded.prefix.Len() + len(encoded.data)
		return encoded.iterateSlices
	})
	reader.startPart(result, 0)
	suffix := appendMessage(nil, envelope, envelope.SizeVT())
	prefix := binary.BigEndian.AppendUint32([]byte{0}, uint32(recordsBytes+len(suffix)))
	writer := newMessageWriter(ctx, len(prefix)+recordsBytes+len(suffix))
	defer reader.release()
	call.mutex.Lock()
	defer call.mutex.Unlock()
	if call.pageError == nil {
		call.pageError = reader.sendPieces(prefix, suffix, smallResponseBytes, writer.writePiece)
	}
	return call.pageError
}

// messageWriter writes one message of a gRPC call in pieces, unlike SendMsg, so that gRPC never holds all of it.
type messageWriter struct {
	ctx         context.Context
	unsentBytes int
	write       reflect.Value // The method of grpc-go's transport stream, whose last parameter has an internal type.
	tracked     trackedMessage
}

// newMessageWriter returns the writer of a message that has sizeBytes with its prefix.
func newMessageWriter(ctx context.Context, sizeBytes int) *messageWriter {
	w := &messageWriter{ctx: ctx, unsentBytes: sizeBytes}
	if getCaller(ctx).directCall == nil {
		w.write, w.tracked.written = reflect.ValueOf(grpc.ServerTransportStreamFromContext(ctx)).MethodByName("Write"), make(chan struct{}, 1)
	}
	return w
}

// writePiece returns nil once gRPC has copied piece, whose capacity must be at least minTrackedBytes.
func (w *messageWriter) writePiece(piece []byte, isLast bool) error {
	if w.unsentBytes -= len(piece); w.unsentBytes < 0 || isLast != (w.unsentBytes == 0) {
		return errPageChanged
	}
	if call := getCaller(w.ctx).directCall; call != nil {
		return call.SendPiece(w.ctx, piece, w.unsentBytes)
	}
	data := mem.BufferSlice{mem.NewBuffer(&piece, &w.tracked)}
	results := w.write.Call([]reflect.Value{reflect.ValueOf([]byte(nil)), reflect.ValueOf(data), reflect.New(w.write.Type().In(2).Elem())})
	data.Free()
	if err, isError := results[0].Interface().(error); isError {
		return err
	}
	return w.tracked.awaitWritten(w.ctx)
}
