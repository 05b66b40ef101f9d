//go:build prometheus

package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/server/certs"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

var alertSpeedup = flag.Int("alert-speedup", 15, "divisor of the scrape interval and of the durations in the alert rules")

// hostAlerts depend on the speed and the free space of the test's machine.
var hostAlerts = []string{"LatencyTargetMissed", "SlowDisk", "DiskNearlyFull"}

// monitoredCluster is a cluster with TLS, a Prometheus server that has the project's rules, and one tenant.
type monitoredCluster struct {
	*commandRunner
	cluster           *localcluster.Cluster
	prometheusAddress string
}

func scaleDuration(duration time.Duration) time.Duration {
	return duration / time.Duration(*alertSpeedup)
}

// scaleDurations applies scaleDuration to each number of seconds or minutes in text.
func scaleDurations(text string) string {
	return regexp.MustCompile(`\b[0-9]+[sm]\b`).ReplaceAllStringFunc(text, func(match string) string {
		duration, _ := time.ParseDuration(match)
		return fmt.Sprint(scaleDuration(duration).Milliseconds(), "ms")
	})
}

func startMonitoredCluster(t *testing.T) *monitoredCluster {
	cluster, runner := startFaultyCluster(t, localcluster.Options{GroupCount: 2, TLS: true})
	runner.checkCommand("tenant create payments", "", 0, "")
	rules, err := os.ReadFile("../../deploy/alerts.yaml")
	runner.requireNoError(err)
	runner.writeFile("alerts.yaml", scaleDurations(string(rules)))
	runner.writeFile("fairlog.token", runner.checkCommand("token create --all-tenants --scopes read", "", 0, ""))
	var targets []string
	for _, node := range cluster.GetDescription().Nodes {
		targets = append(targets, node.HTTPAddress)
	}
	runner.writeFile("prometheus.yml", fmt.Sprintf(scaleDurations(`
global: {scrape_interval: 15s, evaluation_interval: 15s}
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: fairlog
    scheme: https
    tls_config: {ca_file: %q}
    authorization: {credentials_file: fairlog.token}
    static_configs: [{targets: [%s]}]
`), filepath.Join(cluster.GetDescription().TLSDirectory, certs.CAFileName), strings.Join(targets, ", ")))

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	runner.requireNoError(err)
	runner.requireNoError(listener.Close())
	prometheus := exec.CommandContext(t.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=metrics",
		"--log.level=warn", "--web.listen-address="+listener.Addr().String())
	prometheus.Dir, prometheus.Stderr = runner.directory, t.Output()
	runner.requireNoError(prometheus.Start())
	t.Cleanup(func() { _ = prometheus.Wait() })
	return &monitoredCluster{runner, cluster, listener.Addr().String()}
}

// startAppends sends 20 appends per second until the test ends, with a token of the given lifetime.
func (m *monitoredCluster) startAppends(tokenLifetime string) {
	token := strings.TrimSpace(m.checkCommand("token create --tenant payments --lifetime "+tokenLifetime, "", 0, ""))
	ctx := m.t.Context()
	sdk, err := client.New(ctx, client.Config{Endpoints: m.cluster.GetEndpoints(), Token: token, TLS: m.cluster.GetClientTLS()})
	m.requireNoError(err)
	context.AfterFunc(ctx, func() { _ = sdk.Close() })
	go func() {
		for ticks := time.Tick(50 * time.Millisecond); ctx.Err() == nil; <-ticks {
			sdk.AppendAsync(ctx, client.AppendRequest{Tenant: "payments", Records: [][]byte{{1}}}, func(client.AppendResult, error) {})
		}
	}()
}

// queryLabels returns the values of label in the result of a PromQL query, or none while Prometheus starts.
func (m *monitoredCluster) queryLabels(query, label string) []string {
	response, err := http.PostForm("http://"+m.prometheusAddress+"/api/v1/query", map[string][]string{"query": {query}})
	if err != nil {
		return nil
	}
	defer func() { _ = response.Body.Close() }()
	var body struct {
		Data struct {
			Result []struct{ Metric map[string]string }
		}
	}
	_ = json.NewDecoder(response.Body).Decode(&body)
	values := map[string]bool{}
	for _, series := range body.Data.Result {
		values[strings.TrimPrefix(series.Metric[label], "Fairlog")] = true
	}
	return slices.Sorted(maps.Keys(values))
}

// waitForLabels returns the result of queryLabels once it includes all of expected.
func (m *monitoredCluster) waitForLabels(query, label string, expected ...string) []string {
	for deadline := time.Now().Add(time.Minute + scaleDuration(6*time.Minute)); ; time.Sleep(200 * time.Millisecond) {
		actual := m.queryLabels(query, label)
		if len(subtractNames(expected, actual)) == 0 {
			return actual
		}
		if time.Now().After(deadline) {
			m.t.Fatalf("%s of %s = %v, expected to include %v", label, query, actual, expected)
		}
	}
}

func subtractNames(names, removed []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(removed, name) })
}

func TestAlertsFireInPrometheus(t *testing.T) {
	var subtests sync.WaitGroup // They mostly wait, so all run at once, however few cores there are.
	for name, test := range map[string]struct {
		injectFault     func(*monitoredCluster)
		expectedAlerts  []string
		expectedProblem string
	}{
		"one dead node": {
			func(m *monitoredCluster) { m.requireNoError(m.cluster.Kill(3)) },
			[]string{"NodeDown", "LaggingReplica"}, "node_down",
		},
		"two dead nodes": {
			func(m *monitoredCluster) { m.requireNoError(errors.Join(m.cluster.Kill(2), m.cluster.Kill(3))) },
			[]string{"MostNodesDown", "GroupHasNoLeader"}, "no_leader",
		},
		"two stalled disks": {
			func(m *monitoredCluster) { m.setFaults(m.cluster, &fairlogv1.SetFaultsRequest{FsyncStall: true}, 2, 3) },
			[]string{"CommitsStalled", "SlowDisk"}, "commits_stalled",
		},
		"two slow disks": {
			func(m *monitoredCluster) {
				m.setFaults(m.cluster, &fairlogv1.SetFaultsRequest{FsyncDelay: durationpb.New(80 * time.Millisecond)}, 2, 3)
			},
			[]string{"LatencyTargetMissed", "SlowDisk"}, "latency_target_missed",
		},
		"two full disks": {
			func(m *monitoredCluster) { m.setFaults(m.cluster, &fairlogv1.SetFaultsRequest{DiskFull: true}, 2, 3) },
			[]string{"AppendsFailing", "DiskNearlyFull"}, "disk_nearly_full",
		},
		"quota": {
			func(m *monitoredCluster) { m.checkCommand("tenant update payments --storage-quota 1", "", 0, "") },
			[]string{"TenantOverQuota"}, "quota_exceeded",
		},
		"short lifetimes": {
			func(m *monitoredCluster) {
				m.startAppends("12s")
				directory := m.cluster.GetDescription().TLSDirectory
				m.requireNoError(certs.Create(certs.Options{Directory: directory, Hosts: []string{"127.0.0.1"}, Lifetime: 15 * time.Second}))
			},
			[]string{"TokenExpiring", "CertificateExpiring", "CertificateExpired"}, "certificate_expired",
		},
	} {
		subtests.Go(func() {
			t.Run(name, func(t *testing.T) {
				const firedAlerts = `last_over_time(ALERTS{alertstate="firing"}[1h])`
				m := startMonitoredCluster(t)
				m.startAppends("1d")
				m.waitForLabels(`fairlog_commit_latency_seconds_count > 20 and on () sum(up) == 3`, "band", "in_share")
				if actual := subtractNames(m.queryLabels(firedAlerts, "alertname"), hostAlerts); len(actual) > 0 {
					t.Errorf("alerts before the fault = %v, expected none", actual)
				}
				test.injectFault(m)
				startTime := time.Now()
				alerts := m.waitForLabels(firedAlerts, "alertname", test.expectedAlerts...)
				status, err := m.cluster.GetStatus(m.newContext())
				m.requireNoError(err)
				t.Logf("after %v: %v\n%s", time.Since(startTime).Round(time.Second), alerts, strings.Join(status.Problems, "\n"))
				if !slices.ContainsFunc(status.ProblemDetails, func(p *fairlogv1.Problem) bool { return p.Kind == test.expectedProblem }) {
					t.Errorf("the status lacks the problem %s", test.expectedProblem)
				}
			})
		})
	}
	subtests.Wait()
}
