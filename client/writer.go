package client

import (
	"context"

	"github.com/hollowmere/fairlog/internal/sdk"
)

// Writer pipelines appends to one tenant, and stores them in the order in which they were issued.
//
// The server enforces the order whatever is lost, refused, resent or a duplicate. Once an append
// fails, nothing more is sent: unsent and later appends fail with PREDECESSOR_MISSING, and those in
// flight report their own outcomes.
//
// It is safe for concurrent use, although concurrent calls have no defined order.
type Writer struct{ core *sdk.Writer }

// NewWriter returns a Writer for tenant. A Writer with no pending appends holds no resources.
func (c *Client) NewWriter(tenant string, options WriterOptions) *Writer {
	return &Writer{c.core.NewWriter(tenant, options)}
}

// AppendAsync issues an append, and blocks only while the Writer or the client's buffer is full.
// request.Tenant may be empty, and request.AfterKey must be. done may be nil. The callbacks of a
// Writer run one at a time, in issue order, and must not block.
func (w *Writer) AppendAsync(ctx context.Context, request AppendRequest, done func(AppendResult, error)) {
	w.core.AppendAsync(ctx, request, done)
}

// Append issues an append and waits for its outcome.
func (w *Writer) Append(ctx context.Context, request AppendRequest) (AppendResult, error) {
	return w.core.Append(ctx, request)
}

// Flush waits for the callbacks of all earlier appends, and returns the error of the first one that
// failed. If ctx ends first, it returns an error that matches ErrOutcomeUnknown, and the appends go on.
func (w *Writer) Flush(ctx context.Context) error { return w.core.Flush(ctx) }

// Close refuses later appends with ErrClosed, and then flushes.
func (w *Writer) Close(ctx context.Context) error { return w.core.Close(ctx) }
