// Command consumerbench times consumers through the Go SDK, gRPC, HTTP and the CLI, on a cluster that it starts.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

var errFinished = errors.New("every tenant has delivered its record")

// benchmark has tenants with one record each.
type benchmark struct {
	ctx      context.Context
	binary   string
	cluster  *localcluster.Cluster
	sdk      *client.Client
	service  fairlogv1.LogServiceClient // Of node 1.
	tenants  []string
	runCount int // Makes the names of consumers unique.
}

func main() {
	options := localcluster.Options{NodeCount: 3, GroupCount: 64, Temporary: true}
	flag.StringVar(&options.Binary, "binary", "fairlog", "fairlog executable")
	flag.StringVar(&options.Directory, "data-dir", os.TempDir(), "directory under which the nodes' data is created and then deleted")
	tenantCount := flag.Int("tenants", 3000, "number of tenants")
	flag.Parse()
	if err := runBenchmark(options, *tenantCount, flag.Args()); err != nil {
		log.Fatal(err)
	}
}

// runBenchmark finally runs each of commands, which are shell commands, with FAIRLOG_ENDPOINTS and FAIRLOG_TOKEN.
func runBenchmark(options localcluster.Options, tenantCount int, commands []string) (err error) {
	b := &benchmark{ctx: context.Background(), binary: options.Binary}
	if b.cluster, err = localcluster.Start(b.ctx, options); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.cluster.Stop()) }()
	if b.sdk, err = client.New(b.ctx, client.Config{Endpoints: b.cluster.GetEndpoints(), Token: b.cluster.GetAdminToken()}); err != nil {
		return err
	}
	defer func() { _ = b.sdk.Close() }()
	if err := b.createTenants(tenantCount); err != nil {
		return err
	}
	connection, err := b.sdk.ConnectNode(b.ctx, 1)
	if err != nil {
		return err
	}
	b.service = fairlogv1.NewLogServiceClient(connection)
	for _, step := range b.listSteps() {
		durations := make([]time.Duration, step.repeatCount)
		for index := range durations {
			startTime := time.Now()
			if err := step.run(); err != nil && !errors.Is(err, errFinished) {
				return fmt.Errorf("%s: %w", step.name, err)
			}
			durations[index] = time.Since(startTime).Round(time.Microsecond)
		}
		slices.Sort(durations)
		fmt.Printf("%-24s median %-12v worst of %d %v\n", step.name, durations[len(durations)/2], len(durations), durations[len(durations)-1])
	}
	for _, command := range commands {
		if err := b.runProgram(os.Stdout, "sh", "-c", command); err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) createTenants(count int) error {
	for index := range count {
		b.tenants = append(b.tenants, fmt.Sprint("shop-", index))
	}
	for names := range slices.Chunk(b.tenants, 1000) {
		request := new(fairlogv1.CreateTenantsRequest)
		for _, name := range names {
			request.Tenants = append(request.Tenants, &fairlogv1.CreateTenantRequest{Name: name})
		}
		if _, err := b.sdk.Cluster().CreateTenants(b.ctx, request); err != nil {
			return err
		}
	}
	return b.runForTenants(func(tenant string) error {
		_, err := b.sdk.AppendRecord(b.ctx, tenant, make([]byte, 1000))
		if err == nil {
			_, err = b.sdk.PutConsumer(b.ctx, client.PutConsumerRequest{Tenant: tenant, Name: "idle"})
		}
		return err
	})
}

func (b *benchmark) runForTenants(run func(tenant string) error) error {
	var calls errgroup.Group
	calls.SetLimit(128)
	for _, tenant := range b.tenants {
		calls.Go(func() error { return run(tenant) })
	}
	return calls.Wait()
}

func (b *benchmark) runProgram(output io.Writer, program string, arguments ...string) error {
	command := exec.CommandContext(b.ctx, program, arguments...)
	command.Env = append(os.Environ(), "FAIRLOG_ENDPOINTS="+strings.Join(b.cluster.GetEndpoints(), ","), "FAIRLOG_TOKEN="+b.cluster.GetAdminToken())
	command.Stdout, command.Stderr = output, os.Stderr
	return command.Run()
}

func (b *benchmark) runCLI(format string, arguments ...any) error {
	return b.runProgram(io.Discard, b.binary, strings.Fields(fmt.Sprintf(format, arguments...))...)
}

// sendHTTPRequest passes each line of the response of node 1 to handleLine.
func (b *benchmark) sendHTTPRequest(method, path, body string, handleLine func([]byte) error) error {
	request, err := http.NewRequestWithContext(b.ctx, method, "http://"+b.cluster.GetDescription().Nodes[0].HTTPAddress+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+b.cluster.GetAdminToken())
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s has status %d, expected 200", method, path, response.StatusCode)
	}
	lines := bufio.NewScanner(response.Body)
	for lines.Buffer(nil, 16<<20); err == nil && lines.Scan(); {
		err = handleLine(lines.Bytes())
	}
	return errors.Join(err, lines.Err())
}

// newCounter returns a function that adds to a count, and returns errFinished once that equals the number of tenants.
func (b *benchmark) newCounter() func(count int) error {
	remainingCount := len(b.tenants)
	return func(count int) error {
		if remainingCount -= count; remainingCount == 0 {
			return errFinished
		}
		return nil
	}
}

// fetchLagPages fails unless the pages of fetchPage have every tenant.
func (b *benchmark) fetchLagPages(fetchPage func(pageToken string) (*fairlogv1.GetConsumerLagResponse, error)) error {
	for addCount, pageToken := b.newCounter(), ""; ; {
		page, err := fetchPage(pageToken)
		if err = errors.Join(err, addCount(len(page.GetConsumers()))); err != nil {
			return err
		}
		if pageToken = page.NextPageToken; pageToken == "" {
			return errors.New("the pages lack a tenant")
		}
	}
}

func (b *benchmark) generateName() string {
	b.runCount++
	return fmt.Sprint("consumer-", b.runCount)
}

type step struct {
	name        string
	repeatCount int
	run         func() error
}

func (b *benchmark) listSteps() []step {
	const tenant, path, callCount, runCount = "shop-0", "/v1/tenants/shop-0/consumers/advanced", 201, 5
	var generation uint64
	advanceGeneration := func() uint64 { generation++; return generation - 1 }
	ignoreLine := func([]byte) error { return nil }
	return []step{
		{"put, SDK", callCount, func() error {
			_, err := b.sdk.PutConsumer(b.ctx, client.PutConsumerRequest{Tenant: tenant, Name: "advanced", ExpectedGeneration: advanceGeneration()})
			return err
		}},
		{"put, gRPC", callCount, func() error {
			_, err := b.service.PutConsumer(b.ctx, &fairlogv1.PutConsumerRequest{Tenant: tenant, Name: "advanced", ExpectedGeneration: advanceGeneration()})
			return err
		}},
		{"put, HTTP", callCount, func() error {
			return b.sendHTTPRequest(http.MethodPut, path, fmt.Sprintf(`{"expectedGeneration": %d}`, advanceGeneration()), ignoreLine)
		}},
		{"put, CLI", runCount, func() error {
			return b.runCLI("consumer put %s advanced 0 --expected-generation %d", tenant, advanceGeneration())
		}},
		{"fence, SDK", callCount, func() error { // Another commit, for comparison.
			_, err := b.sdk.ResolveKey(b.ctx, client.KeyRequest{Tenant: tenant, Key: client.NewKey()})
			return err
		}},
		{"get, SDK", callCount, func() error { _, err := b.sdk.GetConsumer(b.ctx, tenant, "advanced"); return err }},
		{"get, gRPC", callCount, func() error {
			_, err := b.service.GetConsumer(b.ctx, &fairlogv1.GetConsumerRequest{Tenant: tenant, Name: "advanced"})
			return err
		}},
		{"get, HTTP", callCount, func() error { return b.sendHTTPRequest(http.MethodGet, path, "", ignoreLine) }},
		{"get, CLI", runCount, func() error { return b.runCLI("consumer get %s advanced", tenant) }},
		{"lag of all, SDK", runCount, func() error {
			result, err := b.sdk.GetConsumerLag(b.ctx, client.ConsumerLagRequest{Name: "idle"})
			if err == nil && len(result.Consumers) != len(b.tenants) {
				return fmt.Errorf("the result has %d tenants, expected %d", len(result.Consumers), len(b.tenants))
			}
			return err
		}},
		{"lag of all, gRPC", runCount, func() error {
			return b.fetchLagPages(func(pageToken string) (*fairlogv1.GetConsumerLagResponse, error) {
				return b.service.GetConsumerLag(b.ctx, &fairlogv1.GetConsumerLagRequest{Name: "idle", PageToken: pageToken})
			})
		}},
		{"lag of all, HTTP", runCount, func() error {
			return b.fetchLagPages(func(pageToken string) (*fairlogv1.GetConsumerLagResponse, error) {
				page := new(fairlogv1.GetConsumerLagResponse)
				return page, b.sendHTTPRequest(http.MethodGet, "/v1/consumers/idle?pageToken="+pageToken, "", func(line []byte) error { return protojson.Unmarshal(line, page) })
			})
		}},
		{"lag of all, CLI", runCount, func() error { return b.runCLI("consumer lag idle") }},
		{"tail of all, SDK", runCount, func() error {
			addCount := b.newCounter()
			return b.sdk.Tail(b.ctx, client.TailRequest{Consumer: "idle", AllTenants: true}, func(batch client.TailBatch) error { return errors.Join(batch.Err, addCount(len(batch.Records))) })
		}},
		{"tail of all, gRPC", runCount, b.tailThroughGRPC},
		{"tail of all, HTTP", runCount, func() error {
			addCount, response := b.newCounter(), new(fairlogv1.TailResponse)
			return b.sendHTTPRequest(http.MethodGet, "/v1/tail?consumer=idle&tenantPrefix=", "", func(line []byte) error {
				return errors.Join(protojson.Unmarshal(line, response), addCount(len(response.Records)))
			})
		}},
		{"tail of all, CLI", runCount, func() error { return b.runCLI("tail --consumer idle --limit %d", len(b.tenants)) }},
		{"consume of all, SDK", runCount, func() error {
			addCount := b.newCounter()
			err := b.sdk.Consume(b.ctx, client.ConsumeRequest{Consumer: b.generateName(), AllTenants: true}, func(batch client.TailBatch) error { return addCount(len(batch.Records)) })
			if errors.Is(err, client.ErrNotCommitted) {
				return client.ErrNotCommitted
			}
			return err
		}},
		{"consume of all, CLI", runCount, func() error {
			return b.runCLI("tail --consumer %s --commit --limit %d", b.generateName(), len(b.tenants))
		}},
	}
}

func (b *benchmark) tailThroughGRPC() error {
	ctx, cancel := context.WithCancel(b.ctx)
	defer cancel()
	stream, err := b.service.Tail(ctx, &fairlogv1.TailRequest{Consumer: "idle", TenantPrefix: new("")})
	for addCount := b.newCounter(); err == nil; {
		var response *fairlogv1.TailResponse
		if response, err = stream.Recv(); err == nil {
			err = addCount(len(response.Records))
		}
	}
	return err
}
