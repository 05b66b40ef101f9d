package server

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strconv"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

const (
	// maxAppendJSONBytes has room for the largest append in base64.
	maxAppendJSONBytes = 24 << 20
	// maxAppendCommaCount has room for the records' separators, and for keys and headers of commas.
	maxAppendCommaCount = fairlogv1.MaxRecordCount + 2*fairlogv1.MaxHeaderBytes
)

func (s *Server) handleAppend(writer http.ResponseWriter, request *http.Request) *fairlogv1.Failure {
	ctx := request.Context()
	if _, failure := s.authorizeTenant(ctx, auth.ScopeAppend, request.PathValue("tenant"), 0); failure != nil {
		return failure
	}
	body, memory, failure := receiveAppendBody(writer, request)
	defer memory.release()
	if failure != nil {
		return failure
	}
	// An empty record takes 3 bytes of JSON and 24 bytes decoded, so the count is checked first.
	commaCount := bytes.Count(body, []byte{','})
	awaitWork(ctx, time.Duration(min(commaCount, maxAppendCommaCount))*3*tenantlimit.FieldWork)
	if commaCount > maxAppendCommaCount {
		return newTooLarge("append has more than %d records", fairlogv1.MaxRecordCount)
	}
	message := new(fairlogv1.AppendRequest)
	if failure := decodeRequest(request, body, message); failure != nil {
		return failure
	}
	response, failure := s.appendRecords(ctx, message, memory)
	if failure == nil {
		writeMessage(writer, http.StatusOK, response)
	}
	return failure
}

// receiveAppendBody reads a body once its memory is reserved. The caller releases that, even after a failure.
func receiveAppendBody(writer http.ResponseWriter, request *http.Request) (body []byte, memory *requestMemory, failure *fairlogv1.Failure) {
	if request.ContentLength > maxAppendJSONBytes {
		return nil, nil, newTooLarge("the body has %d bytes, above the limit of %d: an append has at most %d bytes of records",
			request.ContentLength, maxAppendJSONBytes, fairlogv1.MaxPayloadBytes)
	}
	receiver := startHTTPReceive(writer, request)
	receive := func(source io.Reader, maxBytes int) {
		if memory, failure = receiver.reserveAppendMemory(request.Context(), getCaller(request.Context()).account, maxBytes); failure == nil {
			body, failure = receiver.receiveBytes(source, maxBytes, memory)
		}
	}
	// Without a Content-Length it reads ahead, so that a point append does not reserve the memory of the largest append.
	if request.ContentLength >= 0 {
		receive(request.Body, int(request.ContentLength))
	} else if receive(request.Body, maxPointRequestBytes); len(body) == maxPointRequestBytes {
		defer memory.release()
		memory = reserveUnknownAppendMemory(request.Context(), getCaller(request.Context()).account, maxAppendJSONBytes+1)
		body, failure = receiver.receiveBytes(io.MultiReader(bytes.NewReader(body), request.Body), maxAppendJSONBytes+1, memory)
	}
	return body, memory, checkBody(body, maxAppendJSONBytes, receiver.finish(failure))
}

func (s *Server) handleRead(writer http.ResponseWriter, request *http.Request) *fairlogv1.Failure {
	message := new(fairlogv1.ReadRequest)
	if failure := decodeRequest(request, nil, message); failure != nil {
		return failure
	}
	result, failure := s.readRecords(request.Context(), message)
	if failure == nil {
		writePage(writer, request, result, formatReadMembers(result.ReadResponse))
	}
	return failure
}

// writePage responds with the records of result and then the JSON members, and releases result.
func writePage(writer http.ResponseWriter, request *http.Request, result *page, members string) {
	if writePageJSON(&meteredWriter{ResponseWriter: writer, ctx: request.Context()}, result, members) != nil {
		_ = getCaller(request.Context()).connection.Close() // Otherwise the partial body of an aborted call would get its last chunk.
	}
}

func writePageJSON(metered *meteredWriter, result *page, members string) error {
	if result.reservedBytes == 0 || len(result.Records) == 0 {
		result.release()
		return writeRecordsJSON(metered, result.Records, members)
	}
	reader := newPageReader(metered.ctx, result, encodeRecordsJSON)
	reader.startPart(result, 0)
	defer reader.release()
	return reader.sendPieces([]byte(recordsJSONPrefix), formatJSONSuffix(members), jsonPieceBytes, func(piece []byte, _ bool) error {
		_, err := metered.Write(piece)
		return err
	})
}

// meteredWriter sends the pieces of a page. It waits for the caller's processor time before each write but the first.
// Each write has sendTimeout, so that a slow client can read the largest append.
type meteredWriter struct {
	http.ResponseWriter
	ctx        context.Context
	hasWritten bool
}

func (w *meteredWriter) Write(data []byte) (int, error) {
	if w.hasWritten {
		awaitWork(w.ctx, time.Duration(len(data))*tenantlimit.ByteWork/2)
		extendWriteDeadline(w.ResponseWriter)
	} else {
		if len(data) < jsonPieceBytes { // It is the only piece.
			w.Header().Set("Content-Length", strconv.Itoa(len(data)))
		}
		startJSON(w.ResponseWriter, http.StatusOK)
	}
	w.hasWritten = true
	return w.ResponseWriter.Write(data)
}
