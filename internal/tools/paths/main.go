// Command paths times each way in which one client uses an idle local cluster of three nodes.
//
//	go run ./internal/tools/paths -binary ./fairlog -data-dir /dev/shm
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"slices"
	"strings"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

const writerAppendCount = 50_000

var (
	binary        = flag.String("binary", "fairlog", "executable of the nodes")
	dataDirectory = flag.String("data-dir", "", "directory under which the nodes' data is created and then deleted")

	smallAppend = [][]byte{make([]byte, 1000)}
	largeAppend = slices.Repeat([][]byte{make([]byte, 8192)}, 1024)
	shortLines  = slices.Repeat([][]byte{make([]byte, 32)}, fairlogv1.MaxRecordCount)

	errTailComplete = errors.New("the tail has reached its last offset")
)

// path is one kind of call. A read follows the appends that fill its tenant.
type path struct {
	name      string
	callCount int
	call      func() (payloadBytes int, err error)
}

type caller struct {
	ctx       context.Context
	sdk       *client.Client
	token     string
	leaderURL string
	endpoints string
}

func main() {
	flag.Parse()
	if err := timePaths(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func timePaths(ctx context.Context) error {
	cluster, err := localcluster.Start(ctx, localcluster.Options{Binary: *binary, Directory: *dataDirectory, Temporary: true, GroupCount: 1})
	if err != nil {
		return err
	}
	defer func() { _ = cluster.Stop() }()
	status, err := cluster.GetStatus(ctx)
	if err != nil {
		return err
	}
	c := caller{ctx: ctx, token: cluster.GetAdminToken(), leaderURL: "http://" + status.Nodes[status.Groups[0].LeaderNodeId-1].HttpAddress}
	c.endpoints = strings.Join(cluster.GetEndpoints(), ",")
	if c.sdk, err = client.New(ctx, client.Config{Endpoints: cluster.GetEndpoints(), Token: c.token}); err != nil {
		return err
	}
	for _, name := range []string{"small", "large", "lines", "long-import", "short-import"} {
		if _, err := c.sdk.Cluster().CreateTenant(ctx, &fairlogv1.CreateTenantRequest{Name: name}); err != nil {
			return err
		}
	}
	for _, timed := range c.listPaths() {
		durations, payloadBytes := make([]time.Duration, timed.callCount), 0
		for index := range durations {
			startTime := time.Now()
			if payloadBytes, err = timed.call(); err != nil {
				return fmt.Errorf("%s: %w", timed.name, err)
			}
			durations[index] = time.Since(startTime)
		}
		slices.Sort(durations)
		median := durations[len(durations)/2].Seconds()
		fmt.Printf("%-24s p50 %8.2f ms %6.0f MB/s\n", timed.name, median*1e3, float64(payloadBytes)/median/1e6)
	}
	return nil
}

func (c caller) listPaths() []path {
	return []path{
		{"append 1 KB", 2000, c.appendRecords("small", smallAppend)},
		{"Writer 50,000 x 1 KB", 5, c.writeInOrder},
		{"append 8 MiB", 20, c.appendRecords("large", largeAppend)},
		{"append 65,536 x 32 B", 20, c.appendRecords("lines", shortLines)},
		{"read 1 KB", 2000, c.readPage("small", 1)},
		{"read 1 MiB of 1 KB", 50, c.readPage("small", 1<<20)},
		{"read 8 MiB", 20, c.readPage("large", 1)},
		{"tail 250,000 x 1 KB", 3, c.tailUntil("small", 5*writerAppendCount)},
		{"tail 20 x 8 MiB", 3, c.tailUntil("large", 20*len(largeAppend))},
		{"tail 1,310,720 x 32 B", 3, c.tailUntil("lines", 20*len(shortLines))},
		{"HTTP append 1 KB", 2000, c.postRecords("small", smallAppend)},
		{"HTTP append 8 MiB", 20, c.postRecords("large", largeAppend)},
		{"HTTP read 1 KB", 2000, func() (int, error) { return 1000, c.callHTTP(http.MethodGet, "small/records?maxBytes=1", nil) }},
		{"HTTP read 8 MiB", 20, func() (int, error) { return 8 << 20, c.callHTTP(http.MethodGet, "large/records", nil) }},
		{"CLI append 1 KB", 30, c.runCommand(makeLines(1, 1000), "append", "small")},
		{"CLI read 1 KB", 30, c.runCommand(nil, "read", "small", "--limit", "1")},
		{"CLI import of 1 KB lines", 3, c.runCommand(makeLines(100_000, 1000), "append", "long-import")},
		{"CLI import of 32 B lines", 3, c.runCommand(makeLines(2_000_000, 32), "append", "short-import")},
		{"CLI read of 1 KB lines", 3, c.runCommand(nil, "read", "long-import")},
		{"CLI read of 32 B lines", 3, c.runCommand(nil, "read", "short-import")},
	}
}

func (c caller) appendRecords(tenant string, records [][]byte) func() (int, error) {
	return func() (int, error) {
		_, err := c.sdk.Append(c.ctx, client.AppendRequest{Tenant: tenant, Records: records})
		return len(records) * len(records[0]), err
	}
}

func (c caller) writeInOrder() (int, error) {
	writer := c.sdk.NewWriter("small", client.WriterOptions{})
	for range writerAppendCount {
		writer.AppendAsync(c.ctx, client.AppendRequest{Records: smallAppend}, nil)
	}
	return writerAppendCount * len(smallAppend[0]), writer.Close(c.ctx)
}

func (c caller) readPage(tenant string, maxBytes int) func() (int, error) {
	return func() (int, error) {
		page, err := c.sdk.Read(c.ctx, client.ReadRequest{Tenant: tenant, MaxBytes: maxBytes})
		if err != nil {
			return 0, err
		}
		return len(page.Records) * len(page.Records[0].Data), nil
	}
}

func (c caller) tailUntil(tenant string, endOffset int) func() (int, error) {
	return func() (payloadBytes int, err error) {
		err = c.sdk.Tail(c.ctx, client.TailRequest{Offsets: map[string]uint64{tenant: 0}}, func(batch client.TailBatch) error {
			for _, record := range batch.Records {
				payloadBytes += len(record.Data)
			}
			if batch.NextOffset >= uint64(endOffset) {
				return errTailComplete
			}
			return batch.Err
		})
		if errors.Is(err, errTailComplete) {
			err = nil
		}
		return payloadBytes, err
	}
}

func (c caller) postRecords(tenant string, records [][]byte) func() (int, error) {
	const prefix = `{"idempotencyKey":"`
	encoded, _ := json.Marshal(records) // Byte slices always have an encoding.
	body := fmt.Appendf(nil, `%s%s","records":%s}`, prefix, client.NewKey(), encoded)
	return func() (int, error) {
		copy(body[len(prefix):], client.NewKey())
		return len(records) * len(records[0]), c.callHTTP(http.MethodPost, tenant+"/records", body)
	}
}

func (c caller) callHTTP(method, route string, body []byte) error {
	request, err := http.NewRequestWithContext(c.ctx, method, c.leaderURL+"/v1/tenants/"+route, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s: %s", method, route, strings.ToLower(response.Status))
	}
	_, err = io.Copy(io.Discard, response.Body)
	return err
}
