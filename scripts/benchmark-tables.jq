# Formats an array of `fairlog bench` reports as Markdown. Each cell lists a workload's runs in order.

def round_to($scale): if . == null then "inf" else . * $scale | round / $scale end;
def list_runs(figure): map(figure | tostring) | join(", ");
def format_row: "| " + join(" | ") + " |";
def format_header: "", format_row, "|" + "---|" * length;
def format_name: "`\(.[0].name)`";

# Like group_by(.name), in the order of the input.
def split_by_workload: to_entries | group_by(.value.name) | sort_by(.[0].key)[] | map(.value);

def list_latencies(figure):
  if any(.[0].populations[]; .in_share) then list_runs(first(.populations[] | select(.in_share)) | figure | round_to(10))
  else "" end;

def describe_results: [
  (.[0].population_names[] as $name | map(.populations[$name]) |
    if .[0].catch_up_ms then "\($name) catches up in \(list_runs(.catch_up_ms[-1] | if . then . / 1000 else . end | round_to(10))) s"
    elif all(.acknowledged + .refused + .unknown + .unsent == 0) then empty
    elif .[0].goodput_mb_per_second > .[0].goodput_per_second then "\($name) \(list_runs(.goodput_mb_per_second | round)) MB/s"
    else "\($name) \(list_runs(.goodput_per_second / 1000 | round_to(10))) thousand/s" end),
  (select(any(.[0].faults[]; .description | startswith("wipe"))) |
    "refill in \(list_runs(.faults[0].refill_ms | if . then . / 1000 else . end | round_to(10))) s"),
  (select(any(.[0].faults[]; .description | startswith("kill")) and .[0].max_outage.duration_ms > 0) |
    "outage \(list_runs(.max_outage.duration_ms)) ms"),
  (select(.[0].node_cpu_us_per_tailed_record) | "\(list_runs(.node_cpu_us_per_tailed_record | round_to(10))) µs of CPU per tailed record"),
  (select(.[0].node_cpu_us_per_read) | "\(list_runs(.node_cpu_us_per_read | round_to(10))) µs of CPU per read"),
  (select(.[0].neighbor_mb_per_second) | "p99 alone \(list_latencies(.paired.pairs | map(.alone_p99_ms) | sort | .[length / 2 | floor])) ms"),
  (select(any(.disk_reads_per_1000_records_read > 0)) |
    "\(list_runs(.disk_reads_per_1000_records_read | round_to(10))) disk reads per 1,000 records")
] | join("; ");

(["Workload", "p50, ms", "p99, ms", "Worst tenant's p99", "Worst window's p99", "Goodput and other results", "Passed"] | format_header),
(split_by_workload | [
  format_name, list_latencies(.p50_ms), list_latencies(.p99_ms), list_latencies(.worst_tenant_p99_ms),
  list_latencies(.worst_window_p99_ms), describe_results, "\(map(select(.passed)) | length) of \(length)"
] | format_row),

(["Workload", "Node CPU per write, µs", "Disk bytes written per payload byte", "Read", "Peak RSS, MiB", "Mean steal time, %"] | format_header),
(split_by_workload | [
  format_name, list_runs(.node_cpu_us_per_write | round), list_runs(.disk_bytes_per_payload_byte | round_to(100)),
  list_runs(.disk_read_bytes_per_payload_byte | round_to(100)), list_runs([.nodes[].peak_rss_bytes] | max / 1048576 | round),
  list_runs(.steal_percent | add / length | round_to(10))
] | format_row),

(["Workload", "Run", "Missed limits"] | format_header),
(split_by_workload | format_name as $name | to_entries[] | select(.value.passed | not) |
  [$name, "\(.key + 1)", (.value.failures | map(split("\n")[0]) | join("; "))] | format_row)
