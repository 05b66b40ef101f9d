package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

// driverTimeout bounds each wait for a driver. It only ends a test that hangs.
const driverTimeout = time.Minute

// driverCommand is the shell command of the driver under test. Without one, the Go SDK is tested.
var driverCommand = os.Getenv("FAIRLOG_TEST_DRIVER")

// driverRequest and driverReply are the lines of the driver protocol of docs/testing.md.
type driverRequest struct {
	ID                int             `json:"id"`
	Method            string          `json:"method"`
	Request           json.RawMessage `json:"request"`
	Timeout           float64         `json:"timeout"`
	AttemptTimeout    float64         `json:"attemptTimeout"`
	MaxAttempts       int             `json:"maxAttempts"`
	MaxPendingAppends int             `json:"maxPendingAppends"`
}

type driverReply struct {
	ID       int             `json:"id"`
	Response json.RawMessage `json:"response,omitempty"`
	Failure  json.RawMessage `json:"failure,omitempty"`
}

// driver is one client of the SDK under test.
type driver struct {
	t           *testing.T
	clusterFile string
	input       *json.Encoder
	replies     sync.Map // Of each request's ID, a chan driverReply.
	lastID      int
	tokenMutex  sync.Mutex
}

// startDriver returns a driver with mockToken. At the end of the test, it must close its client and exit.
func startDriver(t *testing.T, endpoints ...string) *driver {
	return startDriverWithEnvironment(t, nil, endpoints...)
}

// startDriverWithEnvironment adds variables to the environment of driverCommand.
func startDriverWithEnvironment(t *testing.T, variables []string, endpoints ...string) *driver {
	d := &driver{t: t, clusterFile: filepath.Join(t.TempDir(), "cluster.json")}
	d.setToken(mockToken)
	inputReader, inputWriter := io.Pipe()
	outputReader, outputWriter := io.Pipe()
	d.input = json.NewEncoder(inputWriter)
	ctx, kill := context.WithCancel(context.Background())
	exitError := make(chan error, 1)
	go func() {
		defer func() { _, _ = inputReader.Close(), outputWriter.Close() }()
		if driverCommand == "" {
			exitError <- runGoDriver(ctx, endpoints, d.clusterFile, inputReader, outputWriter)
			return
		}
		command := exec.CommandContext(ctx, "sh", "-c", "exec "+driverCommand)
		command.Env = append(os.Environ(), "FAIRLOG_ENDPOINTS="+strings.Join(endpoints, ","), "FAIRLOG_CLUSTER_FILE="+d.clusterFile)
		command.Env = append(command.Env, variables...)
		command.Stdin, command.Stdout, command.Stderr = inputReader, outputWriter, os.Stderr
		exitError <- command.Run()
	}()
	go func() {
		for decoder := json.NewDecoder(outputReader); ; {
			var reply driverReply
			if decoder.Decode(&reply) != nil {
				return
			}
			if replies, ok := d.replies.Load(reply.ID); ok {
				select {
				case replies.(chan driverReply) <- reply:
				case <-t.Context().Done():
				}
			}
		}
	}()
	t.Cleanup(func() {
		defer kill()
		defer time.AfterFunc(driverTimeout, kill).Stop()
		_ = inputWriter.Close()
		if err := <-exitError; err != nil {
			t.Errorf("the driver ended with %v after the end of its input, expected an exit with 0", err)
		}
	})
	return d
}

// setToken replaces the result of the client's token function.
func (d *driver) setToken(token string) {
	d.tokenMutex.Lock() // The hooks of two streams can overlap.
	defer d.tokenMutex.Unlock()
	data, err := json.Marshal(map[string]string{"admin_token": token})
	if err = errors.Join(err, os.WriteFile(d.clusterFile+".new", data, 0o600), os.Rename(d.clusterFile+".new", d.clusterFile)); err != nil {
		d.t.Errorf("replace the token: %v", err)
	}
}

// driverCall receives the replies to one request.
type driverCall struct {
	t       *testing.T
	replies chan driverReply
}

// startCall sends line with message as its request. Unless line has limits, no attempt times out.
func (d *driver) startCall(line driverRequest, message proto.Message) driverCall {
	d.t.Helper()
	call := driverCall{d.t, make(chan driverReply, 1024)}
	d.lastID++
	d.replies.Store(d.lastID, call.replies)
	if line.ID = d.lastID; line.Timeout == 0 {
		line.Timeout, line.AttemptTimeout = driverTimeout.Seconds(), driverTimeout.Seconds()
	}
	if line.MaxPendingAppends == 0 {
		line.MaxPendingAppends = 1024
	}
	var err error
	line.Request, err = protojson.Marshal(message)
	requireNoError(d.t, errors.Join(err, d.input.Encode(line)))
	return call
}

// receiveReply fills response from the next reply, or returns that reply's failure.
func (c driverCall) receiveReply(response proto.Message) *fairlogv1.Failure {
	c.t.Helper()
	select {
	case reply := <-c.replies:
		if reply.Failure == nil {
			requireNoError(c.t, protojson.Unmarshal(reply.Response, response))
			return nil
		}
		failure := new(fairlogv1.Failure)
		requireNoError(c.t, protojson.Unmarshal(reply.Failure, failure))
		return failure
	case <-time.After(driverTimeout):
		c.t.Fatalf("the driver has not replied in %v", driverTimeout)
		return nil
	}
}

// requireOutcomes receives one reply for each of expected: "stored", or a failure's "OUTCOME REASON".
func (c driverCall) requireOutcomes(expected ...string) {
	c.t.Helper()
	for index, expectedOutcome := range expected {
		actual, failure := "stored", c.receiveReply(new(fairlogv1.AppendResponse))
		if failure != nil {
			actual = failure.Outcome.String() + " " + failure.Reason.String()
		}
		if actual != expectedOutcome {
			c.t.Fatalf("outcome %d = %s (%s), expected %s", index, actual, failure.GetMessage(), expectedOutcome)
		}
	}
}

func (c driverCall) receiveBatch() *fairlogv1.TailResponse {
	c.t.Helper()
	batch := new(fairlogv1.TailResponse)
	if failure := c.receiveReply(batch); failure != nil {
		c.t.Fatalf("the call ended with %v, expected a batch", failure)
	}
	return batch
}

// runGoDriver serves the methods that the scenarios use.
func runGoDriver(ctx context.Context, endpoints []string, clusterFile string, input io.Reader, output io.Writer) error {
	readToken := func() string {
		var cluster map[string]string
		data, _ := os.ReadFile(clusterFile)
		_ = json.Unmarshal(data, &cluster)
		return cluster["admin_token"]
	}
	// The default would take a node for silent whenever the test's process is paused.
	c, err := client.New(ctx, client.Config{Endpoints: endpoints, GetToken: readToken, SilenceTimeout: 5 * time.Second})
	if err != nil {
		return err
	}
	var calls sync.WaitGroup
	for decoder := json.NewDecoder(input); ; {
		var line driverRequest
		if decoder.Decode(&line) != nil {
			break
		}
		calls.Go(func() { runGoCall(ctx, c, line, output) })
	}
	err = c.Close()
	calls.Wait()
	return errors.Join(err, ctx.Err())
}

func runGoCall(ctx context.Context, c *client.Client, line driverRequest, output io.Writer) {
	writeReply := func(response proto.Message, err error) {
		reply := driverReply{ID: line.ID}
		if err == nil {
			reply.Response, _ = protojson.Marshal(response)
		} else {
			reply.Failure, _ = protojson.Marshal(client.GetFailure(err))
		}
		_ = json.NewEncoder(output).Encode(reply) // An io.Pipe does not interleave writes.
	}
	writeResult := func(result client.AppendResult, err error) {
		writeReply(&fairlogv1.AppendResponse{FirstOffset: result.FirstOffset, RecordCount: result.RecordCount, Duplicate: result.Duplicate}, err)
	}
	writeBatch := func(batch client.TailBatch) error {
		if batch.Err == nil {
			response := &fairlogv1.TailResponse{Tenant: batch.Tenant, NextOffset: batch.NextOffset}
			for _, record := range batch.Records {
				response.Records = append(response.Records, &fairlogv1.Record{Offset: record.Offset, Data: record.Data, Headers: record.Headers})
			}
			writeReply(response, nil)
		}
		return batch.Err
	}
	convertAppend := func(request *fairlogv1.AppendRequest) client.AppendRequest {
		return client.AppendRequest{
			Tenant: request.Tenant, Key: request.IdempotencyKey, Records: request.Records, Bulk: request.Bulk,
			After: client.Position{LogEpoch: request.AfterLogEpoch, Offset: request.AfterOffset},
			Retry: &client.RetryPolicy{
				TotalTimeout: time.Duration(line.Timeout * 1e9), Timeout: time.Duration(line.AttemptTimeout * 1e9), Attempts: line.MaxAttempts,
			},
		}
	}
	single, batch, tail := new(fairlogv1.AppendRequest), new(fairlogv1.AppendBatch), new(fairlogv1.TailRequest)
	_ = protojson.Unmarshal(line.Request, map[string]proto.Message{"Append": single, "Write": batch, "Tail": tail, "Consume": tail}[line.Method])
	switch line.Method {
	case "Append":
		writeResult(c.Append(ctx, convertAppend(single)))
	case "Write":
		writer := c.NewWriter(batch.Appends[0].Tenant, client.WriterOptions{MaxPendingAppends: line.MaxPendingAppends})
		for _, request := range batch.Appends {
			writer.AppendAsync(ctx, convertAppend(request), writeResult)
		}
		_ = writer.Close(ctx) // writeResult has reported its error.
	case "Tail":
		offsets := map[string]uint64{}
		for _, position := range tail.Positions {
			offsets[position.Tenant] = position.Offset
		}
		writeReply(nil, c.Tail(ctx, client.TailRequest{Offsets: offsets, Consumer: tail.Consumer}, writeBatch))
	case "Consume":
		err := c.Consume(ctx, client.ConsumeRequest{Consumer: tail.Consumer, TenantPrefix: tail.GetTenantPrefix()}, writeBatch)
		if _, isFenced := errors.AsType[*client.GenerationMismatchError](err); isFenced { // In the other SDKs, that type is a refusal.
			err = client.NewError(fairlogv1.NewRefusal(fairlogv1.Reason_GENERATION_MISMATCH, "%v", err))
		}
		writeReply(nil, err)
	}
}
