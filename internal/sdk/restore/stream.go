package restore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// watchdog ends an attempt whose node does not answer. A paused or disconnected node closes no connection.
type watchdog struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	timeout time.Duration
}

var errNodeSilent = errors.New("the group's leader has not answered")

// runStep cancels w.ctx if step takes longer than w.timeout.
func (w watchdog) runStep(step func() error) error {
	timer := time.AfterFunc(w.timeout, func() { w.cancel(fmt.Errorf("%w for %v", errNodeSilent, w.timeout)) })
	defer timer.Stop()
	err := step()
	if cause := context.Cause(w.ctx); err != nil && errors.Is(cause, errNodeSilent) {
		return cause
	}
	return err
}

// logStream is a RestoreLog call with a time limit for each message.
type logStream struct {
	watchdog
	call fairlogv1.ClusterService_RestoreLogClient
}

func (s logStream) sendRequest(request *fairlogv1.RestoreLogRequest) error {
	return s.runStep(func() error { return s.call.Send(request) })
}

// receiveResponse follows requests whose result is sendErr. After io.EOF, the stream has the cause.
func (s logStream) receiveResponse(sendErr error) (response *fairlogv1.RestoreLogResponse, err error) {
	if sendErr != nil && sendErr != io.EOF { //nolint:errorlint // A download's error can wrap io.EOF.
		return nil, sendErr
	}
	err = s.runStep(func() error {
		response, err = s.call.Recv()
		return err
	})
	return response, err
}
