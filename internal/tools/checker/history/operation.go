// Package history defines the record of what a cluster's clients sent and received, and checks it
// against fairlog's guarantees. It does no network I/O and shares no code with the server.
//
// A history file has one JSON Operation per line, after a header line {"version": 1}.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
)

const formatVersion = 1

// Kind is the type of an Operation.
type Kind string

// The kinds of operations.
const (
	Append     Kind = "append"
	Resolve    Kind = "resolve"
	Lookup     Kind = "lookup"
	Read       Kind = "read"
	ReadStream Kind = "read-stream"
	Tail       Kind = "tail" // One batch of a stream.
	Trim       Kind = "trim"
	Fault      Kind = "fault"   // Message describes an injected fault.
	Replica    Kind = "replica" // NodeID is a voter of Tenant's group after the recovery.
	Rest       Kind = "rest"    // The credit and queue bytes of NodeID after the load.
	Error      Kind = "error"   // Message describes a crash, or a recovery that did not finish.

	PutConsumer    Kind = "put-consumer" // Payload is its idempotency key.
	GetConsumer    Kind = "get-consumer"
	DeleteConsumer Kind = "delete-consumer"
)

// Outcome is the result class of a request. The empty Outcome is invalid.
type Outcome string

// The outcomes of requests.
const (
	Succeeded Outcome = "ok"
	Refused   Outcome = "refused"  // The call had no effect and never will.
	Conflict  Outcome = "conflict" // The key is stored with other records.
	Unknown   Outcome = "unknown"
)

// Operation is one call with its response. Keys, streams and payloads are numbers from which the
// recorder derives the bytes; 0 stands for bytes that no number yields.
type Operation struct {
	Kind Kind `json:"kind"`
	// Start precedes the call and End follows the response, on one monotonic clock.
	Start  time.Duration `json:"start"`
	End    time.Duration `json:"end"`
	Tenant string        `json:"tenant,omitempty"`
	Route  string        `json:"route,omitempty"`
	NodeID uint32        `json:"node,omitempty"`
	// MayRetry is set if the SDK or a forwarding node can send the request more than once.
	MayRetry bool `json:"may_retry,omitempty"`
	// IsFinal marks a request that NodeID answered from its own replica after the recovery.
	IsFinal bool          `json:"final,omitempty"`
	Timeout time.Duration `json:"timeout,omitempty"`

	Key            uint64  `json:"key,omitempty"`
	Payload        uint64  `json:"payload,omitempty"`
	RecordCount    uint32  `json:"record_count,omitempty"`
	ExpectedOffset *uint64 `json:"expected_offset,omitempty"`
	// AfterKey is after_key, or if IsPipelined, the key of the Writer's previous append.
	AfterKey    uint64 `json:"after_key,omitempty"`
	IsPipelined bool   `json:"pipelined,omitempty"`
	FenceToken  uint64 `json:"fence_token,omitempty"`
	Offset      uint64 `json:"offset,omitempty"`
	MaxBytes    uint32 `json:"max_bytes,omitempty"`

	// HasStreams gives each record the stream of GetStream. All appends of a key have the same value.
	HasStreams       bool              `json:"has_streams,omitempty"`
	ExpectedVersions map[uint64]uint64 `json:"expected_versions,omitempty"`
	Stream           uint64            `json:"stream,omitempty"`
	FromVersion      uint64            `json:"from_version,omitempty"`
	IsBackward       bool              `json:"backward,omitempty"`

	Consumer           uint64 `json:"consumer,omitempty"`
	ExpectedGeneration uint64 `json:"expected_generation,omitempty"`

	Response `json:"response"`
}

// Response holds the fields of a response or of its Failure.
type Response struct {
	Outcome    Outcome       `json:"outcome,omitempty"`
	Reason     string        `json:"reason,omitempty"`
	Message    string        `json:"message,omitempty"`
	RetryAfter time.Duration `json:"retry_after,omitempty"`

	FirstOffset uint64 `json:"first_offset,omitempty"`
	StoredCount uint32 `json:"stored_count,omitempty"`
	IsDuplicate bool   `json:"duplicate,omitempty"`
	KeyState    string `json:"key_state,omitempty"`
	IssuedToken uint64 `json:"issued_token,omitempty"`

	StartOffset uint64      `json:"start_offset,omitempty"`
	EndOffset   uint64      `json:"end_offset,omitempty"`
	NextOffset  uint64      `json:"next_offset,omitempty"`
	Runs        []RecordRun `json:"runs,omitempty"`

	CurrentVersions map[uint64]uint64 `json:"current_versions,omitempty"`
	Version         uint64            `json:"version,omitempty"`
	NextVersion     uint64            `json:"next_version,omitempty"`
	StreamRecords   []StreamRecord    `json:"stream_records,omitempty"`

	// Of a consumer, whose position is NextOffset.
	Generation uint64 `json:"generation,omitempty"`
	Lag        uint64 `json:"lag,omitempty"`

	OutstandingBytes uint64 `json:"outstanding_bytes,omitempty"`
	QueuedBytes      uint64 `json:"queued_bytes,omitempty"`
}

// RecordRun is a maximal sequence of records in a response that have consecutive offsets and
// agree in every other field but their streams.
type RecordRun struct {
	Offset            uint64 `json:"offset"`
	Count             uint32 `json:"count"`
	DataBytes         int    `json:"bytes"`
	Key               uint64 `json:"key"`
	Payload           uint64 `json:"payload"`
	CommitTime        int64  `json:"commit_time"`
	AppendFirstOffset uint64 `json:"append_first_offset"`
	AppendRecordCount uint32 `json:"append_record_count"`
	// Positions has the result of AppendPosition for each record with a stream.
	Positions string `json:"positions,omitempty"`
	// IsFutureDated is set if CommitTime was over a minute ahead of the client's clock.
	IsFutureDated bool `json:"future_dated,omitempty"`
}

// String returns the operation's line in a history file, with at most three runs or records.
func (o *Operation) String() string {
	abridged := *o
	abridged.Runs = o.Runs[:min(len(o.Runs), 3)]
	abridged.StreamRecords = o.StreamRecords[:min(len(o.StreamRecords), 3)]
	line, _ := json.Marshal(&abridged)
	return string(line)
}

type fileHeader struct {
	Version int `json:"version"`
}

// WriteOperations writes a history file.
func WriteOperations(writer io.Writer, operations []*Operation) error {
	buffered := bufio.NewWriter(writer)
	encoder := json.NewEncoder(buffered)
	if err := encoder.Encode(fileHeader{formatVersion}); err != nil {
		return err
	}
	for _, operation := range operations {
		if err := encoder.Encode(operation); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// ReadOperations parses a history file.
func ReadOperations(reader io.Reader) ([]*Operation, error) {
	decoder := json.NewDecoder(reader)
	decoder.DisallowUnknownFields()
	var header fileHeader
	if err := decoder.Decode(&header); err != nil {
		return nil, fmt.Errorf("parse the history's header: %w", err)
	}
	if header.Version != formatVersion {
		return nil, fmt.Errorf("history version is %d, expected %d", header.Version, formatVersion)
	}
	var operations []*Operation
	for {
		operation := new(Operation)
		if err := decoder.Decode(operation); errors.Is(err, io.EOF) {
			return operations, nil
		} else if err != nil {
			return nil, fmt.Errorf("parse operation %d: %w", len(operations)+1, err)
		}
		if operation.Start < 0 || operation.End < operation.Start {
			return nil, fmt.Errorf("operation %d has start=%d and end=%d, expected 0 <= start <= end", len(operations)+1, operation.Start, operation.End)
		}
		operations = append(operations, operation)
	}
}
