package objectstore

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sys/unix"
)

const (
	// A request with its retries fails once it has not transferred progressBytes for stallTimeout. byteTimeout is
	// added for each byte of the request, because no progress is visible while the server empties its buffers and stores it.
	stallTimeout   = 10 * time.Second
	byteTimeout    = time.Microsecond
	progressBytes  = 16 << 10
	maxUnsentBytes = 128 << 10
)

// progressKey is the context key of a function that restarts the timeout of runWithStallTimeout.
type progressKey struct{}

// runWithStallTimeout cancels request once its bodies in a progressClient have stalled for timeout.
func runWithStallTimeout(timeout time.Duration, request func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() {
		cancel(fmt.Errorf("timeout: the request has made no progress for %v", timeout.Round(time.Millisecond)))
	})
	defer timer.Stop()
	err := request(context.WithValue(ctx, progressKey{}, func() { timer.Reset(timeout) }))
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: %w", context.Cause(ctx), err)
	}
	return err
}

// progressClient reports the progress of each request's and response's body to runWithStallTimeout.
type progressClient struct{ s3.HTTPClient }

func (c progressClient) Do(request *http.Request) (*http.Response, error) {
	reportProgress, _ := request.Context().Value(progressKey{}).(func())
	if reportProgress == nil {
		return c.HTTPClient.Do(request)
	}
	if request.ContentLength > 0 {
		request.Body = &progressReader{ReadCloser: request.Body, reportProgress: reportProgress}
	}
	response, err := c.HTTPClient.Do(request)
	if err == nil {
		response.Body = &progressReader{ReadCloser: response.Body, reportProgress: reportProgress}
	}
	return response, err
}

type progressReader struct {
	io.ReadCloser
	reportProgress  func()
	unreportedBytes int
}

func (r *progressReader) Read(destination []byte) (int, error) {
	sizeBytes, err := r.ReadCloser.Read(destination)
	if r.unreportedBytes += sizeBytes; r.unreportedBytes >= progressBytes {
		r.unreportedBytes = 0
		r.reportProgress()
	}
	return sizeBytes, err
}

// limitUnsentBytes makes the writes to a socket follow its transmission. A send buffer of megabytes would hide the
// progress on a slow link. A kernel without the option works with that buffer.
func limitUnsentBytes(_, _ string, connection syscall.RawConn) error {
	return connection.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
}
