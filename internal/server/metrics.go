package server

import (
	"context"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

const (
	metricPrefix          = "fairlog_"
	maxScrapeCount        = 4
	secondsPerMillisecond = 1e-3
)

// counters are the measurements of the server itself.
type counters struct {
	authenticationFailures           prometheus.Counter
	forwardedRequests                prometheus.Counter
	directGRPCCalls, directHTTPCalls prometheus.Counter
}

func newCounters() *counters {
	newCounter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	return &counters{
		authenticationFailures: newCounter("authentication_failures_total", "Calls with a missing, invalid, expired or revoked token."),
		forwardedRequests:      newCounter("forwarded_requests_total", "Requests forwarded to a leader."),
		directGRPCCalls:        newCounter("direct_grpc_calls_total", "Unary gRPC calls served on the direct path."),
		directHTTPCalls:        newCounter("direct_http_calls_total", "HTTP requests served on the direct path."),
	}
}

func (s *Server) newMetricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		s.counters.authenticationFailures, s.counters.forwardedRequests, s.counters.directGRPCCalls, s.counters.directHTTPCalls,
		reportCollector{s},
	)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapeCount, ErrorHandling: promhttp.ContinueOnError})
}

// reportCollector converts the node's report at each scrape. The labels are this node's groups and
// peers, the refusal reasons, and the at most 40 tenants and 10 tokens of the report.
type reportCollector struct{ server *Server }

// Describe sends nothing, which makes this an unchecked collector.
func (reportCollector) Describe(chan<- *prometheus.Desc) {}

func (c reportCollector) Collect(output chan<- prometheus.Metric) {
	s, metrics := c.server, metricWriter{output}
	metrics.addGauge("connections", "Open gRPC and HTTP connections.", float64(s.connections.getCount()))
	metrics.addGate(s.limiter)
	report, _ := s.getReport(context.Background())
	metrics.addGauge("ready", "1 if the node has caught up and may vote.", convertBool(report.GetReady()))
	if report == nil {
		return
	}
	metrics.addNode(report)
	metrics.addDisk(report.Disk)
	metrics.addArchive(report.Archive)
	metrics.addReplicas(report)
	metrics.addExpiries(report)
	for _, window := range report.Windows {
		labels := []string{"peer", formatID(window.NodeId)}
		metrics.addGauge("window_bytes", "Credit window of a disk that this node's leaders write to.", float64(window.WindowBytes), labels...)
		metrics.addGauge("window_outstanding_bytes", "Cost sent to that disk and not yet durable.", float64(window.OutstandingBytes), labels...)
		metrics.addGauge("window_delay_seconds", "Replication delay to that disk.", window.DelayMs*secondsPerMillisecond, labels...)
		metrics.addGauge("window_baseline_seconds", "Replication delay to that disk without queueing.", window.BaselineMs*secondsPerMillisecond, labels...)
		metrics.addGauge("window_slow", "1 if that disk is flagged as slow.", convertBool(window.Slow), labels...)
	}
	for _, usage := range report.Tenants {
		const rateHelp = "Cost per second of the busiest tenants, and of some with each condition."
		metrics.addGauge("tenant_rate_bytes", rateHelp, float64(usage.PointRate), "tenant", usage.Tenant, "class", "point")
		metrics.addGauge("tenant_rate_bytes", rateHelp, float64(usage.BulkRate), "tenant", usage.Tenant, "class", "bulk")
		metrics.addGauge("tenant_p99_seconds", "p99 commit latency of those tenants' point appends.", usage.P99Ms*secondsPerMillisecond, "tenant", usage.Tenant)
		metrics.addGauge("tenant_throttled", "1 if the tenant was throttled in the last 10 to 20 s.", convertBool(usage.Throttled), "tenant", usage.Tenant)
	}
}

// metricWriter takes labels as alternating names and values.
type metricWriter struct{ output chan<- prometheus.Metric }

func (m metricWriter) addGate(g *tenantlimit.Limiter) {
	pools := g.DescribePools()
	for _, pool := range pools {
		m.addGauge("pool_used", "Reservations of a resource that clients share.", float64(pool.Used), "pool", pool.Name)
		m.addGauge("pool_capacity", "Limit of that resource.", float64(pool.Capacity), "pool", pool.Name)
		m.addCounter("pool_refusals_total", "Reservations that the pool refused.", float64(pool.RefusalCount), "pool", pool.Name)
	}
	m.addGauge("calls", "Open streams and running requests.", float64(pools[tenantlimit.Calls].Used))
	for name, resource := range map[string]tenantlimit.Resource{
		"append_stream": tenantlimit.AppendBytes, "point": tenantlimit.MessageBytes, "bulk": tenantlimit.BulkBytes, "response": tenantlimit.ResponseBytes,
	} {
		m.addGauge("request_memory_bytes", "Memory reserved by requests and responses.", float64(pools[resource].Used), "pool", name)
	}
	m.addGauge("tenants_at_processor_limit", "Tenants whose calls wait for processor time.", float64(g.GetDelayedCount()))
}

func (m metricWriter) addNode(report *fairlogv1.NodeReport) {
	m.addGauge("metadata_version", "Index of the last applied metadata command.", float64(report.MetadataChecksum.GetVersion()))
	m.addGauge("metadata_checksum", "Low 32 bits of the checksum of the metadata at that version.", float64(uint32(report.MetadataChecksum.GetValue())))
	m.addGauge("clock_skew_seconds", "This node's wall clock minus the cluster's time.", report.ClockSkewSeconds)
	m.addGauge("queued_bytes", "Cost of the requests that wait for admission.", float64(report.QueuedBytes))
	m.addCounter("appends_total", "Appends stored by this node's leaders.", float64(report.StoredAppendCount))
	m.addCounter("append_bytes_total", "Bytes stored by this node's leaders.", float64(report.PointBytes), "class", "point")
	m.addCounter("append_bytes_total", "Bytes stored by this node's leaders.", float64(report.BulkBytes), "class", "bulk")
	m.addCounter("elections_total", "Elections on this node.", float64(report.ElectionCount))
	m.addGauge("shards", "Event loops of this node.", float64(report.Process.GetShardCount()))
	m.addCounter("shard_pauses_total", "Pauses of all shards for the control plane.", float64(report.Process.GetShardPauseCount()))
	m.addCounter("shard_pause_wait_seconds_total", "Time in which a pause has waited for a shard's running event.", report.Process.GetShardPauseWaitSeconds())
	m.addCounter("shard_pause_seconds_total", "Time in which all shards were paused.", report.Process.GetShardPauseSeconds())
	for reason, count := range report.RefusalCounts {
		m.addCounter("refusals_total", "Refused appends.", float64(count), "reason", reason)
	}
	m.addQuantiles("in_share_latency_seconds", "Arrival to commit of in-share appends, over the last 10 to 20 s.", report.InShareP50Ms, report.InShareP99Ms)
	m.addGauge("latency_target_seconds", "The cluster's latency target.", report.InShareLatency.GetTargetSeconds())
	m.addLatency("in_share", report.InShareLatency)
	m.addLatency("over_share", report.OverShareLatency)
	m.addGauge("led_tenants", "Tenants that this node leads.", float64(report.TenantCounts.GetTotal()))
	for _, condition := range tenantConditions {
		m.addGauge("tenants", "Tenants that this node leads and that had the condition in the last 10 to 20 s.",
			float64(condition.getCount(report.TenantCounts)), "condition", condition.kind)
	}
	problemCounts := map[[2]string]float64{}
	for _, problem := range report.Problems {
		problemCounts[[2]string{problem.Kind, problem.Severity}]++
	}
	for labels, count := range problemCounts {
		m.addGauge("node_problems", "Problems of this node's replicas and peers, which the status describes.",
			count, "kind", labels[0], "severity", labels[1])
	}
}

func (m metricWriter) addLatency(band string, latency *fairlogv1.LatencyHistogram) {
	countsByBound := map[float64]uint64{}
	for index, bound := range latency.GetUpperBoundsSeconds() {
		countsByBound[bound] = latency.CumulativeCounts[index]
	}
	description := prometheus.NewDesc(metricPrefix+"commit_latency_seconds", "Arrival to commit of point appends.",
		nil, prometheus.Labels{"band": band})
	m.output <- prometheus.MustNewConstHistogram(description, latency.GetCount(), latency.GetSumSeconds(), countsByBound)
}

func (m metricWriter) addExpiries(report *fairlogv1.NodeReport) {
	if expireTime := report.CertificateExpireTime; expireTime != nil {
		m.addGauge("certificate_expiry_timestamp_seconds", "Earliest expiry in this node's certificate chain.",
			float64(expireTime.Seconds))
	}
	for _, token := range report.ExpiringTokens {
		m.addGauge("token_expiry_timestamp_seconds", "Expiry of tokens that are in use and due for renewal.",
			float64(token.ExpireTime.Seconds), "token_id", token.TokenId, "tenant", token.Tenant)
	}
}

func (m metricWriter) addDisk(disk *fairlogv1.DiskReport) {
	m.addGauge("disk_slow", "1 if this node's disk is flagged as slow.", convertBool(disk.GetSlow()))
	m.addQuantiles("fsync_seconds", "Write and fsync time of the latest WAL flushes.", disk.GetFsyncP50Ms(), disk.GetFsyncP99Ms())
	m.addGauge("oldest_fsync_age_seconds", "Age of the running WAL flush.", disk.GetOldestFsyncAgeMs()*secondsPerMillisecond)
	m.addCounter("fsyncs_total", "WAL flushes.", float64(disk.GetFsyncCount()))
	m.addGauge("unsynced_bytes", "WAL bytes that are not yet durable.", float64(disk.GetUnsyncedBytes()))
	m.addGauge("disk_used_bytes", "Size of the data directory.", float64(disk.GetUsedBytes()))
	m.addGauge("disk_free_bytes", "Free space of the data directory's filesystem.", float64(disk.GetFreeBytes()))
	m.addGauge("disk_total_bytes", "Size of the data directory's filesystem.", float64(disk.GetTotalBytes()))
	m.addGauge("keys", "Idempotency keys in the index.", float64(disk.GetKeyCount()))
	m.addGauge("key_memory_bytes", "Memory of the key index.", float64(disk.GetKeyMemoryBytes()))
	m.addGauge("unsorted_bytes", "Retained appends that are still in the WAL, and wait for compaction.", float64(disk.GetUnsortedBytes()))
	m.addGauge("unerased_logs", "Logs of deleted or moved tenants that may remain in the node's files.", float64(disk.GetUnerasedLogCount()))
	m.addGauge("oldest_unerased_log_seconds", "Time since the oldest of those logs was dropped.", disk.GetOldestUnerasedAgeSeconds())
	m.addGauge("damaged_appends", "Stored appends that fail verification and wait for another replica's copy.", float64(disk.GetDamagedAppendCount()))
	m.addCounter("repaired_appends_total", "Damaged appends replaced by another replica's copy.", float64(disk.GetRepairedAppendCount()))
	m.addCounter("scrubbed_bytes_total", "Bytes verified by the background scrub.", float64(disk.GetScrubbedBytes()))
	m.addDiskBudget(disk.GetBudget())
}

func (m metricWriter) addDiskBudget(budget *fairlogv1.DiskBudgetReport) {
	const usageHelp = "Recent disk transfers."
	m.addGauge("disk_budget_bytes_per_second", "The disk's budget of bytes; 0 is no limit.", float64(budget.GetBytesPerSecond()), "source", budget.GetSource())
	m.addGauge("disk_budget_operations_per_second", "The disk's budget of operations; 0 is no limit.", float64(budget.GetOperationsPerSecond()), "source", budget.GetSource())
	m.addGauge("disk_bytes_per_second", usageHelp, float64(budget.GetWalBytesPerSecond()), "work", "wal")
	m.addGauge("disk_bytes_per_second", usageHelp, float64(budget.GetBackgroundBytesPerSecond()), "work", "background")
	m.addGauge("disk_operations_per_second", "Recent disk operations.", float64(budget.GetUsedOperationsPerSecond()))
	m.addGauge("disk_grant_bytes_per_second", "What the budget leaves to floods and imports; 0 is no limit.", float64(budget.GetGrantBytesPerSecond()))
}

func (m metricWriter) addArchive(archive *fairlogv1.ArchiveReport) {
	if archive == nil {
		return
	}
	m.addGauge("archive_lag_seconds", "Age of the oldest change of this node's groups that the archive lacks.", archive.LagSeconds)
	m.addGauge("archive_interval_seconds", "This node's --archive-interval.", archive.IntervalSeconds)
	m.addGauge("archive_pending_bytes", "Stored appends of this node's groups that the archive lacks.", float64(archive.UnarchivedBytes))
	m.addCounter("archive_errors_total", "Failed operations of the archive.", float64(archive.ErrorCount))
	m.addCounter("archive_uploads_total", "Uploaded packs and segments.", float64(archive.UploadedObjectCount))
	m.addCounter("archive_uploaded_bytes_total", "Size of those objects.", float64(archive.UploadedBytes))
	m.addCounter("archive_downloaded_bytes_total", "Bytes downloaded for reads of archived records.", float64(archive.DownloadedBytes))
}

func (m metricWriter) addReplicas(report *fairlogv1.NodeReport) {
	countByRole := map[string]int{"leader": 0, "follower": 0, "candidate": 0, "learner": 0, "unconfirmed": 0}
	lagBytes, laggingCounts := map[uint32]uint64{}, map[uint32]float64{}
	for _, replica := range report.Replicas {
		countByRole[replica.Role]++
		group := formatID(replica.GroupId)
		m.addGauge("group_has_leader", "1 if this node knows the group's leader.", convertBool(replica.LeaderNodeId != 0), "group", group)
		m.addGauge("group_outstanding_bytes", "Cost that this node proposed and that is not yet durable.", float64(replica.OutstandingBytes), "group", group)
		if replica.Role == "leader" {
			m.addGauge("group_can_commit", "1 if this leader finds a majority of the group's voters current.",
				convertBool(canCommit(report, replica)), "group", group)
		}
		for _, progress := range replica.Progress {
			lagBytes[progress.NodeId] += progress.LagBytes
			laggingCounts[progress.NodeId] += convertBool(!isCurrent(progress))
		}
	}
	for role, count := range countByRole {
		m.addGauge("replicas", "Replicas on this node.", float64(count), "role", role)
	}
	for nodeID, byteCount := range lagBytes {
		m.addGauge("replica_lag_bytes", "Lag of a peer, summed over the groups that this node leads.", float64(byteCount), "peer", formatID(nodeID))
		m.addGauge("lagging_replicas", "A peer's lagging or unreachable replicas in those groups.", laggingCounts[nodeID], "peer", formatID(nodeID))
	}
}

func (m metricWriter) addQuantiles(name, help string, p50Milliseconds, p99Milliseconds float64) {
	m.addGauge(name, help, p50Milliseconds*secondsPerMillisecond, "quantile", "0.5")
	m.addGauge(name, help, p99Milliseconds*secondsPerMillisecond, "quantile", "0.99")
}

func (m metricWriter) addGauge(name, help string, value float64, labels ...string) {
	m.addMetric(prometheus.GaugeValue, name, help, value, labels)
}

func (m metricWriter) addCounter(name, help string, value float64, labels ...string) {
	m.addMetric(prometheus.CounterValue, name, help, value, labels)
}

func (m metricWriter) addMetric(valueType prometheus.ValueType, name, help string, value float64, labels []string) {
	labelValues := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		labelValues[labels[index]] = labels[index+1]
	}
	m.output <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labelValues), valueType, value)
}

func formatID(id uint32) string { return strconv.FormatUint(uint64(id), 10) }

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
