package main

import (
	"context"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/term"

	"github.com/hollowmere/fairlog/internal/sdk/importer"
)

// maxSignalDelay limits the wait for a signal at the end of a pipe.
const maxSignalDelay = 100 * time.Millisecond

// appendInput is the input of `fairlog append`.
type appendInput struct {
	*os.File
	information os.FileInfo
}

// getLineOptions requires a final newline of a pipe, whose end does not show whether its producer has failed.
func (i *appendInput) getLineOptions(flags *appendFlags) importer.LineOptions {
	isPipe := !i.information.Mode().IsRegular() && !term.IsTerminal(int(i.Fd()))
	return importer.LineOptions{Raw: flags.rawLines, RequireFinalNewline: isPipe && !flags.allowUnterminatedLine}
}

func (i *appendInput) newReader(ctx context.Context) io.Reader {
	if i.information.Mode().IsRegular() {
		return i.File
	}
	return newPipeReader(ctx, i.File)
}

// pipeReader reports an interruption instead of the end of a pipe. A terminal's SIGINT goes to the whole pipeline, and
// the producer's exit can close the pipe before this process has handled the signal.
type pipeReader struct {
	ctx       context.Context
	input     io.Reader
	startTime time.Time

	isInsideLine bool
	isDrained    atomic.Bool
}

// IsDrained implements importer.DrainReporter.
func (r *pipeReader) IsDrained() bool { return r.isDrained.Load() }

func newPipeReader(ctx context.Context, input io.Reader) io.Reader {
	return &pipeReader{ctx: ctx, input: input, startTime: time.Now()}
}

// Read delays io.EOF by at most the age of the reader, so an input that was complete from the start does not wait.
func (r *pipeReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.input.Read(buffer)
	if byteCount > 0 {
		r.isInsideLine = buffer[byteCount-1] != '\n'
	}
	if errors.Is(err, io.EOF) {
		r.isDrained.Store(byteCount == 0 && !r.isInsideLine)
		select {
		case <-r.ctx.Done():
		case <-time.After(min(time.Since(r.startTime), maxSignalDelay)):
		}
		if r.ctx.Err() != nil {
			err = context.Cause(r.ctx)
		}
	}
	return byteCount, err
}
