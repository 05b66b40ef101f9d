package server

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/sdk"
)

// tailOutput sends the responses of a Tail. It is safe for concurrent use.
type tailOutput interface {
	sendHeader() error
	// sendResponse sends a response without records.
	sendResponse(response *fairlogv1.TailResponse) error
	// sendPage sends envelope with the records of result, and releases result.
	sendPage(result *page, envelope *fairlogv1.TailResponse) error
}

func (s *lockedStream) sendHeader() error { return s.SendHeader(nil) }

func (s *lockedStream) sendResponse(response *fairlogv1.TailResponse) error {
	return s.SendMsg(response)
}

func (s *lockedStream) sendPage(result *page, envelope *fairlogv1.TailResponse) error {
	return sendPage(s, result, tailRecordsField, envelope)
}

const tailPath = "/v1/tail"

// handleTail serves Tail as lines of JSON.
func (s *Server) handleTail(writer http.ResponseWriter, request *http.Request) *fairlogv1.Failure {
	message := new(fairlogv1.TailRequest)
	body, memory, failure := readBody(writer, request, maxTailJSONBytes)
	if failure == nil {
		failure = reserveDecodedPositions(body, memory)
	}
	if failure == nil {
		failure = decodeRequest(request, body, message)
	}
	if memory.release(); failure != nil {
		return failure
	}
	if message.HeartbeatIntervalMs == 0 { // Only a write detects a client that has vanished.
		message.HeartbeatIntervalMs = uint32(defaultHeartbeatInterval.Milliseconds())
	}
	output := &httpTailOutput{writer: &meteredWriter{ResponseWriter: writer, ctx: request.Context(), hasWritten: true}}
	failure = sdk.GetFailure(s.runTail(request.Context(), message, output))
	if !output.hasStarted {
		return failure
	}
	if failure != nil && request.Context().Err() == nil {
		_ = output.sendResponse(&fairlogv1.TailResponse{Failure: failure})
	}
	if output.err != nil { // A partial line must not get the body's last chunk.
		_ = getCaller(request.Context()).connection.Close()
	}
	return nil
}

// reserveDecodedPositions adds the positions in the JSON body of a Tail to memory, which may be nil. Each starts with a brace.
func reserveDecodedPositions(body []byte, memory *requestMemory) *fairlogv1.Failure {
	objectCount := bytes.Count(body, []byte("{"))
	if objectCount > maxFieldCount {
		return newTooLarge("the body has more than %d objects, expected at most %d positions", maxFieldCount, maxPositionsPerTail)
	}
	if memory == nil {
		return nil
	}
	return memory.growTo(memory.sizeBytes + objectCount*decodedFieldBytes)
}

// httpTailOutput writes each response as a line.
type httpTailOutput struct {
	hasStarted bool

	mutex  sync.Mutex
	writer *meteredWriter
	err    error // Of a line that may be partly written. Nothing follows it.
}

// writeLine flushes what write has written.
func (o *httpTailOutput) writeLine(write func() error) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.err == nil {
		o.err = write()
	}
	if o.err == nil {
		o.err = http.NewResponseController(o.writer.ResponseWriter).Flush()
	}
	return o.err
}

func (o *httpTailOutput) sendHeader() error {
	o.hasStarted = true
	return o.writeLine(func() error {
		header := o.writer.Header()
		header["Content-Type"], header["X-Content-Type-Options"], header["Cache-Control"] = []string{"application/x-ndjson"}, noSniffOption, noStoreOption
		o.writer.WriteHeader(http.StatusOK)
		return nil
	})
}

func (o *httpTailOutput) sendResponse(response *fairlogv1.TailResponse) error {
	return o.writeLine(func() error { return writeRecordsJSON(o.writer, nil, formatTailMembers(response)) })
}

func (o *httpTailOutput) sendPage(result *page, envelope *fairlogv1.TailResponse) error {
	defer result.release()
	return o.writeLine(func() error { return writePageJSON(o.writer, result, formatTailMembers(envelope)) })
}

func formatTailMembers(r *fairlogv1.TailResponse) string {
	tenant, _ := json.Marshal(r.Tenant) // Every string has an encoding.
	members := fmt.Sprintf(`"tenant":%s,"tenantId":"%d","logEpoch":"%d","nextOffset":"%d","endOffset":"%d","heartbeat":%t`,
		tenant, r.TenantId, r.LogEpoch, r.NextOffset, r.EndOffset, r.Heartbeat)
	if r.Failure != nil {
		members += `,"failure":` + string(bytes.TrimSpace(encodeFailureJSON(r.Failure)))
	}
	return members
}
