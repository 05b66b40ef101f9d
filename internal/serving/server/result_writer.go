package server

import (
	"google.golang.org/grpc/mem"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/serving/grpccodec"
)

// resultsField is the number of AppendResultBatch.results.
const resultsField = 1

// messageSink is the sending side of a gRPC or framed stream.
type messageSink interface{ SendMsg(message any) error }

// resultWriter encodes AppendResultBatch messages one result at a time.
type resultWriter struct {
	sink        messageSink
	data        []byte
	resultCount int
	err         error // Of the first failed send, after which nothing is sent.
}

func (w *resultWriter) addResult(message *fairlogv1.AppendResult) {
	sizeBytes := message.SizeVT()
	w.data = appendMessage(appendFieldHeader(w.data, resultsField, sizeBytes), message, sizeBytes)
	if w.resultCount++; w.resultCount == maxResultsPerMessage {
		_ = w.flush()
	}
}

func (w *resultWriter) flush() error {
	if w.resultCount > 0 && w.err == nil {
		w.err = w.sink.SendMsg(grpccodec.Encoded{mem.SliceBuffer(w.data)})
	}
	w.data, w.resultCount = nil, 0
	return w.err
}

func fillResult(message *fairlogv1.AppendResult, requestID uint64, result nodeapi.AppendResult) {
	if result.Failure != nil {
		result = nodeapi.AppendResult{Failure: result.Failure}
	}
	message.RequestId, message.Failure, message.WindowBytes = requestID, result.Failure, 0
	message.FirstOffset, message.RecordCount, message.Duplicate = result.FirstOffset, result.RecordCount, result.Duplicate
}
