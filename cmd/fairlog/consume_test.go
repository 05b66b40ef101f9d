package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// appendToStreams appends one record of sizeBytes to each of streams.
func (c *processCluster) appendToStreams(tenant string, sizeBytes int, streams ...string) {
	request := client.AppendRequest{Tenant: tenant, Streams: streams}
	for range streams {
		request.Records = append(request.Records, make([]byte, sizeBytes))
	}
	_, err := c.sdk.Append(c.newContext(), request)
	c.requireNoError(err)
}

func (c *processCluster) createTenants(names ...string) {
	for _, name := range names {
		_, err := c.sdk.Cluster().CreateTenant(c.newContext(), &fairlogv1.CreateTenantRequest{Name: name})
		c.requireNoError(err)
	}
}

// tailOpeners start a Tail at node 1, and return the function that receives its next response.
var tailOpeners = map[string]func(*processCluster, *fairlogv1.TailRequest) func() (*fairlogv1.TailResponse, error){
	"gRPC": func(c *processCluster, request *fairlogv1.TailRequest) func() (*fairlogv1.TailResponse, error) {
		connection, err := c.sdk.ConnectNode(c.newContext(), 1)
		c.requireNoError(err)
		stream, err := fairlogv1.NewLogServiceClient(connection).Tail(c.newContext(), request)
		c.requireNoError(err)
		return stream.Recv
	},
	"HTTP": func(c *processCluster, request *fairlogv1.TailRequest) func() (*fairlogv1.TailResponse, error) {
		body := c.startHTTPRequest(1, c.GetAdminToken(), "POST /v1/tail", protojson.Format(request)).Body
		c.t.Cleanup(func() { _ = body.Close() })
		lines := bufio.NewReader(body)
		return func() (*fairlogv1.TailResponse, error) {
			response := new(fairlogv1.TailResponse)
			line, err := lines.ReadBytes('\n')
			return response, errors.Join(err, protojson.Unmarshal(line, response))
		}
	},
	"SDK": func(c *processCluster, request *fairlogv1.TailRequest) func() (*fairlogv1.TailResponse, error) {
		converted := client.TailRequest{
			Consumer: request.Consumer, TenantPrefix: request.GetTenantPrefix(), PartIndex: request.PartIndex, PartCount: request.PartCount,
			StreamPrefix: request.StreamPrefix, HeartbeatInterval: time.Duration(request.HeartbeatIntervalMs) * time.Millisecond,
			Positions: map[string]client.Position{}, AllTenants: request.TenantPrefix != nil,
		}
		for _, p := range request.Positions {
			converted.Positions[p.Tenant] = client.Position{TenantID: p.TenantId, LogEpoch: p.LogEpoch, Offset: p.Offset}
		}
		ctx, responses := c.newContext(), make(chan *fairlogv1.TailResponse, 10000)
		go func() {
			defer close(responses)
			_ = c.sdk.Tail(ctx, converted, func(batch client.TailBatch) error {
				response := &fairlogv1.TailResponse{
					Tenant: batch.Tenant, NextOffset: batch.NextOffset, EndOffset: batch.EndOffset, Failure: client.GetFailure(batch.Err),
					Heartbeat: len(batch.Records) == 0 && batch.Err == nil,
				}
				for _, record := range batch.Records {
					response.Records = append(response.Records, &fairlogv1.Record{Offset: record.Offset})
				}
				responses <- response
				return nil
			})
		}()
		return func() (*fairlogv1.TailResponse, error) {
			if response, ok := <-responses; ok {
				return response, nil
			}
			return nil, io.EOF
		}
	},
}

// tailObserver has what a Tail has sent, by tenant.
type tailObserver struct {
	t       *testing.T
	receive func() (*fairlogv1.TailResponse, error)
	events  map[string][]string // The offset of each record, and the reason of each failure.
}

// receiveUntil returns once each tenant of endOffsets has had a heartbeat at its end offset.
func (o *tailObserver) receiveUntil(endOffsets map[string]uint64) {
	o.t.Helper()
	for len(endOffsets) > 0 {
		response, err := o.receive()
		if err != nil {
			o.t.Fatalf("the tail ended with %v before the heartbeats at %v", err, endOffsets)
		}
		if response.Failure != nil {
			o.events[response.Tenant] = append(o.events[response.Tenant], response.Failure.Reason.String())
		} else if response.EndOffset < response.NextOffset {
			o.t.Errorf("end_offset = %d, expected at least next_offset, %d", response.EndOffset, response.NextOffset)
		}
		for _, record := range response.Records {
			o.events[response.Tenant] = append(o.events[response.Tenant], fmt.Sprint(record.Offset))
		}
		if endOffset, ok := endOffsets[response.Tenant]; ok && response.Heartbeat && response.EndOffset == endOffset {
			delete(endOffsets, response.Tenant)
		}
	}
}

func (o *tailObserver) expectEvents(expected string) {
	o.t.Helper()
	if actual := fmt.Sprint(o.events); actual != expected {
		o.t.Errorf("events = %s, expected %s", actual, expected)
	}
}

func TestTailFollowsAConsumerInSelectedTenantsAndStreams(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 3, GroupCount: 3})
	for name, openTail := range tailOpeners {
		t.Run(name, func(t *testing.T) {
			stored, trimmed, later, stated := name+"-stored", name+"-trimmed", name+"-later", name+"-stated"
			c.createTenants(stored, trimmed, stated, "other-"+name)
			for _, tenant := range []string{stored, trimmed, stated, "other-" + name} {
				c.appendToStreams(tenant, 1, "account-1")
				c.appendToStreams(tenant, 100_000, "account-1", "card-1", "account-2") // This page needs a reservation.
			}
			c.checkCommand("consumer put "+stored+" projector 2", "", 0, "")
			c.checkCommand("consumer put "+stated+" projector 0", "", 0, "")
			c.checkCommand("trim "+trimmed+" 1 --yes", "", 0, "")
			o := &tailObserver{t, openTail(c, &fairlogv1.TailRequest{
				Consumer: "projector", TenantPrefix: &name, StreamPrefix: "account-", HeartbeatIntervalMs: 100,
				Positions: []*fairlogv1.TailPosition{{Tenant: stated, Offset: 3}},
			}), map[string][]string{}}
			o.receiveUntil(map[string]uint64{stored: 4, trimmed: 4, stated: 4})
			c.appendToStreams(stored, 1, "card-1", "account-3")
			c.appendToStreams(stored, 1, "card-1")
			c.createTenants(later)
			c.appendToStreams(later, 1, "account-1")
			o.receiveUntil(map[string]uint64{stored: 7, later: 1, trimmed: 4})
			c.checkCommand("tenant delete "+later+" --yes", "", 0, "")
			c.createTenants(later)
			c.appendToStreams(later, 1, "card-1", "account-1")
			o.receiveUntil(map[string]uint64{later: 2})
			for len(o.events[later]) < 3 { // The failure of the deleted tenant can follow the new one's records.
				o.receiveUntil(map[string]uint64{later: 2})
			}
			slices.Sort(o.events[later])
			o.expectEvents(fmt.Sprintf("map[%s:[0 1 TENANT_NOT_FOUND] %s:[3] %s:[3 5] %s:[1 3]]", later, stated, stored, trimmed))

			named := &tailObserver{t, openTail(c, &fairlogv1.TailRequest{
				Consumer: "projector", HeartbeatIntervalMs: 100, Positions: []*fairlogv1.TailPosition{{Tenant: stored}, {Tenant: "missing"}},
			}), map[string][]string{}}
			named.receiveUntil(map[string]uint64{stored: 7})
			named.receiveUntil(map[string]uint64{stored: 7})
			named.expectEvents(fmt.Sprintf("map[%s:[2 3 4 5 6] missing:[TENANT_NOT_FOUND]]", stored))
		})
	}
}

func TestPartsOfATailDivideItsTenants(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 1})
	// By `printf a | sha256sum`, whose sixteenth digit decides between two parts.
	parts := []map[string]uint64{{"a": 1, "b": 1, "c": 1, "e": 1}, {"d": 1}}
	for _, tenant := range []string{"a", "b", "c", "d", "e"} {
		c.createTenants(tenant)
		c.appendToStreams(tenant, 1, "account")
	}
	for name, openTail := range tailOpeners {
		for index, part := range parts {
			o := &tailObserver{t, openTail(c, &fairlogv1.TailRequest{TenantPrefix: new(""), PartIndex: uint32(index), PartCount: 2, HeartbeatIntervalMs: 100}), map[string][]string{}}
			o.receiveUntil(maps.Clone(part))
			if o.receiveUntil(maps.Clone(part)); len(o.events) != len(part) {
				t.Errorf("%s: part %d has the records %v, expected those of %v", name, index, o.events, part)
			}
		}
	}
	token := strings.TrimSpace(c.checkCommand("token create --tenant a --scopes read", "", 0, ""))
	c.checkStdout("tail --consumer projector --stream-prefix acc --limit 1 --token "+token, "a\t\x00\n")
	c.checkCommand("tail --consumer projector --commit --token "+token, "", 1, "scope consume")
	for _, query := range []string{"", "tenantPrefix=&partIndex=2&partCount=2", "consumer=a", "partCount=2", "tenantPrefix=&consumer=a%20b", "tenantPrefix=&consumer=a&heartbeatIntervalMs=1"} {
		c.checkHTTPResponse(1, token, "GET /v1/tail?"+query, "", 400, "INVALID_ARGUMENT")
	}
}

func TestTailCommandCommitsWhatItHasPrinted(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 1})
	c.createTenants("shop")
	c.checkCommand("append shop", "1\n2\n3\n", 0, "")
	c.checkStdout("tail shop --consumer audit --commit --limit 2", "1\n2\n")
	c.checkStdout("tail shop --consumer audit --limit 1", "3\n")
	c.checkStdout("tail --tenant-prefix sh --consumer audit --commit --limit 1", "shop\t3\n")
	c.checkConsumer("shop", "audit", 3, 4, 0)
}

// consumeRun is a call of Consume on its own goroutine.
type consumeRun struct {
	records chan string // TENANT:OFFSET
	result  chan error
	cancel  context.CancelFunc
}

func (c *processCluster) startConsume(request client.ConsumeRequest) *consumeRun {
	ctx, cancel := context.WithCancel(c.newContext())
	run := &consumeRun{make(chan string, 1000), make(chan error, 1), cancel}
	request.Consumer, request.AllTenants = "projector", len(request.Tenants) == 0
	go func() {
		run.result <- c.sdk.Consume(ctx, request, func(batch client.TailBatch) error {
			for _, record := range batch.Records {
				if record.Stream == "poison" {
					return io.ErrUnexpectedEOF
				}
				run.records <- fmt.Sprint(batch.Tenant, ":", record.Offset)
			}
			return nil
		})
	}()
	return run
}

func (r *consumeRun) expectRecords(t *testing.T, expected ...string) {
	t.Helper()
	var actual []string
	for range expected {
		select {
		case record := <-r.records:
			actual = append(actual, record)
		case err := <-r.result:
			t.Fatalf("Consume returned %v after %v, expected %v", err, actual, expected)
		}
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		t.Fatalf("records = %v, expected %v", actual, expected)
	}
}

func TestConsumeCommitsHandledBatchesAndIsFencedByItsSuccessor(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 3, GroupCount: 2})
	c.createTenants("a", "deleted")
	c.appendToStreams("a", 1, "x", "x")
	first := c.startConsume(client.ConsumeRequest{CommitInterval: time.Hour})
	first.expectRecords(t, "a:0", "a:1")
	c.checkCommand("tenant delete deleted --yes", "", 0, "")
	c.createTenants("b")
	c.appendToStreams("b", 1, "x")
	first.expectRecords(t, "b:0")
	if first.cancel(); !errors.Is(<-first.result, context.Canceled) {
		t.Error("Consume has not returned the context's error")
	}
	c.checkConsumer("a", "projector", 2, 2, 0)

	c.appendToStreams("a", 1, "x")
	second := c.startConsume(client.ConsumeRequest{CommitInterval: time.Millisecond, Tenants: []string{"a"}})
	second.expectRecords(t, "a:2")
	c.waitForOutput("consumer get a projector --json", `"generation":"4"`)
	third := c.startConsume(client.ConsumeRequest{CommitInterval: time.Hour})
	c.waitForOutput("consumer get a projector --json", `"generation":"5"`)
	c.requireNoError(c.Kill(1))
	c.appendToStreams("a", 1, "x")
	third.expectRecords(t, "a:3")
	if err := <-second.result; client.GetFailure(err).GetReason() != fairlogv1.Reason_GENERATION_MISMATCH {
		t.Errorf("the replaced worker returned %v, expected GENERATION_MISMATCH", err)
	}
	c.appendToStreams("a", 1, "poison")
	if err := <-third.result; !errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, client.ErrNotCommitted) {
		t.Errorf("Consume returned %v, expected only the handler's error", err)
	}
	c.checkConsumer("a", "projector", 4, 6, 1)

	c.checkCommand("trim a 5 --yes", "", 0, "")
	if err := <-c.startConsume(client.ConsumeRequest{}).result; client.GetFailure(err).GetReason() != fairlogv1.Reason_OFFSET_TRIMMED {
		t.Errorf("Consume returned %v, expected OFFSET_TRIMMED", err)
	}
}

func TestRefusedWorkerTakesNoTenantOver(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 1})
	c.createTenants("a")
	c.appendToStreams("a", 1, "x")
	c.checkCommand("consumer put a projector 0", "", 0, "")
	token := strings.TrimSpace(c.checkCommand("token create --all-tenants --scopes consume", "", 0, ""))
	for _, selection := range []string{"a", "--tenant-prefix a"} {
		c.checkCommand("tail "+selection+" --consumer projector --commit --token "+token, "", 1, "scope read")
	}
	handle := func(client.TailBatch) error { return io.ErrUnexpectedEOF }
	err := c.sdk.Consume(c.newContext(), client.ConsumeRequest{Consumer: "projector", Tenants: []string{}}, handle)
	c.checkReason("Consume with 0 tenants", err, fairlogv1.Reason_INVALID_ARGUMENT)
	c.checkConsumer("a", "projector", 0, 1, 1)
}

func TestConsumeWithoutTenantsEndsWithItsClient(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 1})
	c.createTenants("a")
	c.appendToStreams("a", 1, "x")
	deleted := make(chan error, 2)
	run := c.startConsume(client.ConsumeRequest{OnTenantError: func(_ string, err error) error { deleted <- err; return nil }})
	run.expectRecords(t, "a:0")
	c.checkCommand("tenant delete a --yes", "", 0, "")
	if err := <-deleted; !errors.Is(err, client.ErrTenantNotFound) {
		t.Errorf("error of the tenant = %v, expected ErrTenantNotFound", err)
	}
	c.requireNoError(c.sdk.Close())
	if err := <-run.result; !errors.Is(err, client.ErrClosed) {
		t.Errorf("Consume returned %v, expected ErrClosed", err)
	}
}

// A restored tenant keeps its ID, which is below those of the tenants that were created before its restore.
func TestConsumeFindsRestoredTenantsAndIgnoresMoves(t *testing.T) {
	t.Parallel()
	archiveURL := "file://" + t.TempDir()
	source := startProcessCluster(t, localcluster.Options{NodeCount: 1, ArchiveURL: archiveURL, ExtraArguments: []string{"--archive-interval=20ms"}})
	for _, tenant := range []string{"a", "b"} {
		source.createTenants(tenant)
		source.appendToStreams(tenant, 1, "x", "x")
	}
	source.waitForUploads()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 1, GroupCount: 2})
	run := c.startConsume(client.ConsumeRequest{})
	for _, tenant := range []string{"b", "a"} {
		c.checkCommand("restore --archive-url "+archiveURL+" "+tenant, "", 0, "")
		run.expectRecords(t, tenant+":0", tenant+":1")
	}
	moved, err := c.sdk.Cluster().GetTenant(c.newContext(), &fairlogv1.GetTenantRequest{Name: "a"})
	c.requireNoError(err)
	c.checkCommand(fmt.Sprint("tenant move a ", 3-moved.GroupId), "", 0, "")
	c.createTenants("c")
	c.appendToStreams("c", 1, "x")
	run.expectRecords(t, "c:0")
	c.appendToStreams("a", 1, "x")
	run.expectRecords(t, "a:2")
	run.cancel()
	if err := <-run.result; errors.Is(err, client.ErrNotCommitted) || len(run.records) > 0 {
		t.Errorf("Consume returned %v with %d more records, expected a last commit and none", err, len(run.records))
	}
}
