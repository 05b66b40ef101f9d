package server

import (
	"bytes"
	"context"
	"encoding/base64"
	"io"
	"net/http"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/serving/auth"
	"github.com/hollowmere/fairlog/internal/serving/gate"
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
	bodyBytes, failure := measureAppendBody(writer, request)
	if failure != nil {
		return failure
	}
	memory, failure := reserveAppendMemory(ctx, getCaller(ctx).account, bodyBytes)
	if failure != nil {
		return failure
	}
	defer memory.release()
	body, failure := readBody(writer, request, bodyBytes)
	if failure != nil {
		return failure
	}
	// An empty record takes 3 bytes of JSON and 24 bytes decoded, so the count is checked first.
	commaCount := bytes.Count(body, []byte{','})
	awaitWork(ctx, time.Duration(min(commaCount, maxAppendCommaCount))*3*gate.FieldWork)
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

// measureAppendBody returns an upper bound of the body's size. Without a Content-Length it reads
// ahead, so that a point append does not reserve the memory of the largest append.
func measureAppendBody(writer http.ResponseWriter, request *http.Request) (int, *fairlogv1.Failure) {
	if request.ContentLength > maxAppendJSONBytes {
		return 0, newTooLarge("the body has %d bytes, above the limit of %d: an append has at most %d bytes of records",
			request.ContentLength, maxAppendJSONBytes, fairlogv1.MaxPayloadBytes)
	}
	if request.ContentLength >= 0 {
		return int(request.ContentLength), nil
	}
	var prefix []byte
	var err error
	withReceiveTimeout(writer, func() { prefix, err = io.ReadAll(io.LimitReader(request.Body, maxPointRequestBytes+1)) })
	if err != nil {
		return 0, newInvalidArgument("the body was not received completely: %s", formatError(err))
	}
	request.Body = io.NopCloser(io.MultiReader(bytes.NewReader(prefix), request.Body))
	if len(prefix) > maxPointRequestBytes {
		return maxAppendJSONBytes, nil
	}
	return len(prefix), nil
}

func (s *Server) handleRead(writer http.ResponseWriter, request *http.Request) *fairlogv1.Failure {
	message := new(fairlogv1.ReadRequest)
	if failure := decodeRequest(request, nil, message); failure != nil {
		return failure
	}
	result, failure := s.readRecords(request.Context(), message)
	if failure != nil {
		return failure
	}
	defer result.release()
	receiver := getCaller(request.Context()).connection
	defer result.watchForEviction(receiver, base64.StdEncoding.EncodedLen(min(result.reservedBytes, maxResponseBytes)))()
	startJSON(writer, http.StatusOK)
	_ = writeReadJSON(&meteredWriter{Writer: writer, ctx: request.Context()}, result.ReadResponse)
	return nil
}

// meteredWriter waits for the caller's processor time before each write but the first.
type meteredWriter struct {
	io.Writer
	ctx        context.Context
	hasWritten bool
}

func (w *meteredWriter) Write(data []byte) (int, error) {
	if w.hasWritten {
		awaitWork(w.ctx, time.Duration(len(data))*gate.ByteWork/2)
	}
	w.hasWritten = true
	return w.Writer.Write(data)
}
