package importer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const (
	readBufferBytes = 256 << 10
	// queuedBlockCount bounds the read-ahead. At the bound, the reading goroutine blocks.
	queuedBlockCount = 4
	byteOrderMark    = "\xef\xbb\xbf"
	// maxLineBytes is the size of the longest valid line, with a byte order mark and CRLF.
	maxLineBytes = len(byteOrderMark) + fairlogv1.MaxPayloadBytes + len("\r\n")
)

// ErrUnterminatedLine is the result of LineOptions.RequireFinalNewline.
var ErrUnterminatedLine = errors.New("it has no newline, so the pipe may have been truncated")

// LineOptions configures how an input is split into lines.
type LineOptions struct {
	// RequireFinalNewline makes an unterminated last line an error, since a failed producer may have truncated it.
	RequireFinalNewline bool
	// Raw accepts the input that would otherwise fail with ErrNotText.
	Raw bool
}

// block holds the records of consecutive lines.
type block struct {
	records    [][]byte
	inputBytes int64 // Input consumed up to the end of the block.
}

// lineReader turns an input into records, one for each line that is not empty. It removes LF,
// CRLF and a leading UTF-8 byte order mark, and keeps every other byte. A goroutine reads the
// input, so that a blocked read delays neither the complete lines nor cancellation.
type lineReader struct {
	input   io.Reader
	blocks  chan block
	readErr error // Written before blocks is closed. io.EOF at the end of the input.
	current block // The records that have not been returned yet.
	ended   bool  // waitForRecord has returned readErr.
}

// DrainReporter is an input that delays its io.EOF.
type DrainReporter interface {
	// IsDrained reports whether the pending Read can add no further line. It is called concurrently with Read.
	IsDrained() bool
}

// isExhausted reports whether every record of the input has been returned.
func (r *lineReader) isExhausted() bool {
	reporter, ok := r.input.(DrainReporter)
	return r.ended || ok && reporter.IsDrained() && len(r.blocks) == 0 && len(r.current.records) == 0
}

// startLineReader reads input until its end, or until ctx is canceled and the pending read returns.
func startLineReader(ctx context.Context, input io.Reader, options LineOptions) *lineReader {
	reader := &lineReader{input: input, blocks: make(chan block, queuedBlockCount)}
	go func() {
		reader.readErr = reader.readBlocks(ctx, input, options)
		close(reader.blocks)
	}()
	return reader
}

func (r *lineReader) readBlocks(ctx context.Context, input io.Reader, options LineOptions) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, readBufferBytes), maxLineBytes)
	scanner.Split(splitAfterLastNewline)
	var lineCount, inputBytes int64
	newLengthError := func(lineNumber int64) error {
		return fmt.Errorf("line %d exceeds the record limit of %d bytes", lineNumber, fairlogv1.MaxPayloadBytes)
	}
	for scanner.Scan() {
		if scanner.Err() != nil {
			break // The token is the incomplete line before a read error.
		}
		data := scanner.Bytes()
		if inputBytes == 0 {
			if err := checkSignature(data); err != nil && !options.Raw {
				return err
			}
			data = bytes.TrimPrefix(data, []byte(byteOrderMark))
		}
		inputBytes += int64(len(scanner.Bytes()))
		if options.RequireFinalNewline && len(data) > 0 && !bytes.HasSuffix(data, []byte("\n")) {
			return fmt.Errorf("line %d was not appended by this run: %w", lineCount+1, ErrUnterminatedLine)
		}
		var records [][]byte
		var lengthErr error
		for line := range bytes.Lines(data) {
			lineCount++
			// In text, a CR at the end of the input is a CRLF without its LF, as the shell's $(...) leaves it.
			if content, isTerminated := bytes.CutSuffix(line, []byte("\n")); isTerminated || !options.Raw {
				line = bytes.TrimSuffix(content, []byte("\r"))
			}
			if len(line) > fairlogv1.MaxPayloadBytes {
				lengthErr = newLengthError(lineCount)
				break
			}
			if !options.Raw {
				if err := checkText(line, lineCount); err != nil {
					return err // The block's earlier lines are as doubtful.
				}
			}
			if len(line) > 0 {
				records = append(records, line)
			}
		}
		select {
		case r.blocks <- block{records: cloneRecords(records), inputBytes: inputBytes}:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if lengthErr != nil {
			return lengthErr
		}
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return newLengthError(lineCount + 1)
	case err != nil:
		return fmt.Errorf("read line %d: %w", lineCount+1, err)
	}
	return io.EOF
}

// splitAfterLastNewline is a bufio.SplitFunc whose token is all the complete lines in data.
func splitAfterLastNewline(data []byte, atEOF bool) (int, []byte, error) {
	// IndexByte is vectorized and LastIndexByte is not, which matters while a long line accumulates.
	if bytes.IndexByte(data, '\n') >= 0 {
		end := bytes.LastIndexByte(data, '\n') + 1
		return end, data[:end], nil
	}
	if atEOF && len(data) > 0 {
		return len(data), data, nil
	}
	return 0, nil, nil
}

// cloneRecords moves the elements of records into one new buffer, and returns records.
func cloneRecords(records [][]byte) [][]byte {
	buffer := bytes.Join(records, nil)
	for index, record := range records {
		records[index], buffer = buffer[:len(record):len(record)], buffer[len(record):]
	}
	return records
}

// errTimeout is the result of waitForRecord when its timeout fires.
var errTimeout = errors.New("no record arrived before the timeout")

// waitForRecord returns nil once r.current has a record. A nil timeout never fires.
func (r *lineReader) waitForRecord(ctx context.Context, timeout <-chan time.Time) error {
	for len(r.current.records) == 0 {
		select {
		case next, ok := <-r.blocks:
			if !ok {
				r.ended = true
				return r.readErr
			}
			r.current = next
		case <-timeout:
			return errTimeout
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// batchLimits bounds a batch. Its first record is exempt from payloadBytes.
type batchLimits struct {
	recordCount  int
	payloadBytes int
	linger       time.Duration // Longest wait after the first record; 0 for no limit.
}

// readBatch returns at least one record, or an error: io.EOF at the end of the input.
// An error that follows the first record ends the batch and is returned by the next call.
func (r *lineReader) readBatch(ctx context.Context, limits batchLimits) ([][]byte, error) {
	if err := r.waitForRecord(ctx, nil); err != nil {
		return nil, err
	}
	var timeout <-chan time.Time
	if limits.linger > 0 {
		timeout = time.After(limits.linger)
	}
	var records [][]byte
	payloadBytes := 0
	for len(records) < limits.recordCount && r.waitForRecord(ctx, timeout) == nil {
		record := r.current.records[0]
		if payloadBytes += len(record); payloadBytes > limits.payloadBytes && len(records) > 0 {
			break
		}
		records = append(records, record)
		r.current.records = r.current.records[1:]
	}
	return records, context.Cause(ctx)
}

// pushBack makes records the next ones that readBatch returns.
func (r *lineReader) pushBack(records [][]byte) {
	r.current.records = append(records[:len(records):len(records)], r.current.records...)
}

// ReadLines returns all the records of input, which must fit into one append.
func ReadLines(ctx context.Context, input io.Reader, options LineOptions) ([][]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader := startLineReader(ctx, input, options)
	records, err := reader.readBatch(ctx, batchLimits{recordCount: fairlogv1.MaxRecordCount, payloadBytes: fairlogv1.MaxPayloadBytes})
	if errors.Is(err, io.EOF) {
		return nil, errors.New("the input has no record")
	} else if err != nil {
		return nil, err
	}
	if err = reader.waitForRecord(ctx, nil); err == nil {
		return nil, fmt.Errorf("the input exceeds the limit of one append: %d records and %d bytes", fairlogv1.MaxRecordCount, fairlogv1.MaxPayloadBytes)
	} else if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return records, nil
}

// ReadBinary returns all of input as one record.
func ReadBinary(ctx context.Context, input io.Reader) ([][]byte, error) {
	var record []byte
	done := make(chan error, 1)
	go func() {
		var err error
		record, err = io.ReadAll(io.LimitReader(input, fairlogv1.MaxPayloadBytes+1))
		done <- err
	}()
	select {
	case err := <-done:
		if err != nil {
			return nil, fmt.Errorf("read the input: %w", err)
		}
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if len(record) > fairlogv1.MaxPayloadBytes {
		return nil, fmt.Errorf("the input exceeds the record limit of %d bytes", fairlogv1.MaxPayloadBytes)
	}
	return [][]byte{record}, nil
}
