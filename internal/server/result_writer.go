package server

import (
	"google.golang.org/protobuf/encoding/protowire"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/wire/framed"
)

const (
	// resultsField is the number of AppendResultBatch.results.
	resultsField = 1
	// usualResultBytes has room for the encoding of most results, including refusals.
	usualResultBytes      = 128
	maxResultMessageBytes = 16_000
)

// messageSink is the sending side of a gRPC or framed stream.
type messageSink interface{ SendMsg(message any) error }

// resultWriter encodes AppendResultBatch messages one result at a time.
type resultWriter struct {
	sink        messageSink
	resultCount int           // Of all messages.
	buffer      framed.Buffer // Valid if hasBuffer is set.
	hasBuffer   bool
	err         error // Of the first failed send, after which nothing is sent.
}

func (w *resultWriter) addResult(message *fairlogv1.AppendResult) {
	sizeBytes := message.SizeVT()
	fieldBytes := protowire.SizeTag(resultsField) + protowire.SizeBytes(sizeBytes)
	if !w.hasBuffer || fieldBytes > w.buffer.GetFreeBytes() {
		_ = w.flush()
		w.buffer = framed.NewBuffer(max(min(w.resultCount*usualResultBytes, maxResultMessageBytes), fieldBytes))
		w.hasBuffer = true
	}
	appendMessage(appendFieldHeader(w.buffer.Extend(fieldBytes)[:0], resultsField, sizeBytes), message, sizeBytes)
}

func (w *resultWriter) flush() error {
	if w.hasBuffer {
		if w.err == nil {
			w.err = w.sink.SendMsg(w.buffer)
		}
		w.buffer.Free()
		w.hasBuffer = false
	}
	return w.err
}

func fillResult(message *fairlogv1.AppendResult, requestID uint64, result nodeapi.AppendResult) {
	if result.Failure != nil {
		result = nodeapi.AppendResult{Failure: result.Failure}
	}
	message.RequestId, message.Failure, message.WindowBytes = requestID, result.Failure, 0
	message.FirstOffset, message.RecordCount, message.Duplicate = result.FirstOffset, result.RecordCount, result.Duplicate
	message.LogEpoch, message.Trace = result.LogEpoch, nil
}
