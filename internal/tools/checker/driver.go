package checker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/checker/history"
)

// driverReplyMargin is the time after a call's timeout at which the driver counts as hung.
const driverReplyMargin = 15 * time.Second

// driver is a process that performs calls with an SDK of another language. docs/testing.md specifies the protocol.
type driver struct {
	command *exec.Cmd
	input   io.WriteCloser
	exited  chan struct{}

	writeMutex sync.Mutex
	mutex      sync.Mutex
	lastID     uint64
	calls      map[uint64]driverCall
}

type driverCall struct {
	replies chan driverReply
	ended   <-chan struct{}
}

// driverRequest is a line of the driver's input. Times are in seconds, and 0 selects the SDK's default.
type driverRequest struct {
	ID                uint64          `json:"id"`
	Method            string          `json:"method"`
	Request           json.RawMessage `json:"request"`
	Timeout           float64         `json:"timeout"`
	AttemptTimeout    float64         `json:"attemptTimeout"`
	MaxAttempts       int             `json:"maxAttempts"`
	MaxPendingAppends int             `json:"maxPendingAppends"`
}

// driverReply is a line of the driver's output.
type driverReply struct {
	ID       uint64          `json:"id"`
	Response json.RawMessage `json:"response"`
	Failure  json.RawMessage `json:"failure"`
}

// startDriver starts s.options.ClientCommand. A failure of the process is recorded as an error.
func (s *session) startDriver(ctx context.Context) (*driver, error) {
	command := exec.CommandContext(ctx, s.options.ClientCommand[0], s.options.ClientCommand[1:]...)
	command.Env = append(os.Environ(), "FAIRLOG_ENDPOINTS="+strings.Join(s.config.Endpoints, ","), "FAIRLOG_TOKEN="+s.getToken(),
		"FAIRLOG_CLUSTER_FILE="+s.descriptionPath)
	command.Stderr = os.Stderr
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError, command.Start()); err != nil {
		return nil, fmt.Errorf("start the client command: %w", err)
	}
	d := &driver{command: command, input: input, exited: make(chan struct{}), calls: map[uint64]driverCall{}}
	go func() {
		defer close(d.exited)
		if err := d.readReplies(output); err != nil {
			s.addEvent(history.Error, "read the client command's output: %v", err)
			_ = command.Process.Kill()
		}
		if err := command.Wait(); err != nil {
			s.addEvent(history.Error, "the client command failed: %v", err)
		}
	}()
	return d, nil
}

// stopProcess closes the driver's input, and kills it unless it exits by itself.
func (d *driver) stopProcess() {
	_ = d.input.Close()
	defer time.AfterFunc(driverReplyMargin, func() { _ = d.command.Process.Kill() }).Stop()
	<-d.exited
}

func (d *driver) readReplies(output io.Reader) error {
	for decoder := json.NewDecoder(output); ; {
		var reply driverReply
		if err := decoder.Decode(&reply); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		d.mutex.Lock()
		call, ok := d.calls[reply.ID]
		d.mutex.Unlock()
		if ok {
			select {
			case call.replies <- reply:
			case <-call.ended:
			}
		}
	}
}

// startCall sends a request, and returns the function that receives its next reply. The call lasts as long as ctx.
// A missing or malformed reply is an error that no valid history has.
func (d *driver) startCall(ctx context.Context, request driverRequest, message proto.Message) (receiveReply func(proto.Message) error) {
	call := driverCall{replies: make(chan driverReply, 64), ended: ctx.Done()}
	d.mutex.Lock()
	d.lastID++
	request.ID, d.calls[d.lastID] = d.lastID, call
	d.mutex.Unlock()
	context.AfterFunc(ctx, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.calls, request.ID)
	})
	request.Request, _ = protojson.Marshal(message) // Its strings are valid UTF-8.
	d.writeMutex.Lock()
	_ = json.NewEncoder(d.input).Encode(request) // It fails only after an exit.
	d.writeMutex.Unlock()

	return func(response proto.Message) error {
		var err error
		select {
		case reply := <-call.replies:
			failure := new(fairlogv1.Failure)
			if reply.Failure == nil {
				err = protojson.Unmarshal(reply.Response, response)
			} else if err = protojson.Unmarshal(reply.Failure, failure); err == nil {
				return client.NewError(failure)
			}
		case <-d.exited:
			err = errors.New("it has exited")
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			return client.NewError(fairlogv1.NewUnknown(fairlogv1.Reason_INTERNAL, "no reply of the client command to %s: %v", request.Method, err))
		}
		return nil
	}
}

func (d *driver) newRoute(policy client.RetryPolicy) route {
	return route{name: "driver", mayRetry: policy.Attempts != 1, service: fairlogv1.NewLogServiceClient(driverConnection{driver: d, policy: policy})}
}

// driverConnection carries unary calls only. The SDK, not the checker, must end a call at its deadline.
type driverConnection struct {
	grpc.ClientConnInterface
	driver *driver
	policy client.RetryPolicy
}

func (c driverConnection) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	deadline, _ := ctx.Deadline()
	timeout := max(time.Until(deadline), time.Microsecond)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout+driverReplyMargin)
	defer cancel()
	return c.driver.startCall(ctx, driverRequest{
		Method:  method[strings.LastIndex(method, "/")+1:],
		Timeout: timeout.Seconds(), AttemptTimeout: c.policy.Timeout.Seconds(), MaxAttempts: c.policy.Attempts,
	}, request.(proto.Message))(response.(proto.Message))
}

func (d *driver) writeInOrder(ctx context.Context, _ string, options client.WriterOptions, appends iter.Seq[orderedAppend]) {
	var collected []orderedAppend
	batch := new(fairlogv1.AppendBatch)
	for next := range appends {
		collected, batch.Appends = append(collected, next), append(batch.Appends, next.request)
	}
	policy := options.Retry
	ctx, cancel := context.WithTimeout(ctx, time.Duration(len(collected))*policy.TotalTimeout+driverReplyMargin)
	defer cancel()
	receiveReply := d.startCall(ctx, driverRequest{
		Method: "Write", MaxPendingAppends: options.MaxPendingAppends,
		Timeout: policy.TotalTimeout.Seconds(), AttemptTimeout: policy.Timeout.Seconds(), MaxAttempts: policy.Attempts,
	}, batch)
	for _, next := range collected {
		response := new(fairlogv1.AppendResponse)
		next.done(response, receiveReply(response))
	}
}

func (d *driver) followTenants(ctx context.Context, positions map[string]client.Position, handle tailHandler) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	receiveReply := d.startCall(ctx, driverRequest{Method: "Tail"}, newTailRequest(positions))
	for {
		response := new(fairlogv1.TailResponse)
		if err := receiveReply(response); err != nil {
			return err
		}
		if err := handleTailResponse(response, handle); err != nil {
			return err
		}
	}
}
