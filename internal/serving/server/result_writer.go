package server

import (
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/serving/grpccodec"
)

const (
	// resultsField is the number of AppendResultBatch.results.
	resultsField = 1
	// usualResultBytes has room for the encoding of most results, including refusals.
	usualResultBytes      = 128
	maxResultMessageBytes = 16 << 10
)

// messageSink is the sending side of a gRPC or framed stream.
type messageSink interface{ SendMsg(message any) error }

// resultWriter encodes AppendResultBatch messages one result at a time.
type resultWriter struct {
	sink        messageSink
	resultCount int     // Of all messages.
	buffer      *[]byte // From grpccodec.Pool, or nil.
	err         error   // Of the first failed send, after which nothing is sent.
}

func (w *resultWriter) addResult(message *fairlogv1.AppendResult) {
	sizeBytes := message.SizeVT()
	fieldBytes := protowire.SizeTag(resultsField) + protowire.SizeBytes(sizeBytes)
	if w.buffer == nil || len(*w.buffer)+fieldBytes > cap(*w.buffer) {
		_ = w.flush()
		w.buffer = grpccodec.Pool.Get(max(min(w.resultCount*usualResultBytes, maxResultMessageBytes), fieldBytes))
		*w.buffer = (*w.buffer)[:0]
	}
	*w.buffer = appendMessage(appendFieldHeader(*w.buffer, resultsField, sizeBytes), message, sizeBytes)
}

func (w *resultWriter) flush() error {
	if w.buffer != nil && w.err == nil {
		w.err = w.sink.SendMsg(grpccodec.Encoded{mem.NewBuffer(w.buffer, grpccodec.Pool)})
	}
	w.buffer = nil
	return w.err
}

func fillResult(message *fairlogv1.AppendResult, requestID uint64, result nodeapi.AppendResult) {
	if result.Failure != nil {
		result = nodeapi.AppendResult{Failure: result.Failure}
	}
	message.RequestId, message.Failure, message.WindowBytes = requestID, result.Failure, 0
	message.FirstOffset, message.RecordCount, message.Duplicate = result.FirstOffset, result.RecordCount, result.Duplicate
}
