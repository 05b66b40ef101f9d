// Polls /v1/status and plots it. Strings from the response reach the document only as text nodes.
// Protobuf JSON has 64-bit integers as strings and may omit zero values; toNumber accepts both.

const pollIntervalMs = 1000;
const requestTimeoutMs = 10000;
const historyMs = 120000;
const minPlotSpanMs = 10000;
const latencyTargetMs = 20;
const maxSeriesCount = 12;
const maxTenantCount = 12;
const tokenStorageKey = "fairlog-token";

// One element per successful poll within historyMs: {time, reports: Map of node ID to latencies}.
let samples = [];
// Incremented at each sign-in and sign-out, which ends the previous polling loop.
let pollGeneration = 0;

const getElement = (id) => document.getElementById(id);
const toNumber = (value) => Number(value ?? 0);
const sumValues = (values) => values.reduce((total, value) => total + value, 0);
const formatMs = (value) => `${value.toFixed(value < 10 ? 1 : 0)} ms`;
// The golden angle keeps the hues of consecutive node IDs far apart.
const getNodeColor = (nodeId) => `hsl(${(nodeId * 137.5 + 75) % 360} 65% 45%)`;

function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(byteCount, 1)) / 3));
  return `${(byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${units[exponent]}`;
}

function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

function createSvgElement(tagName, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function renderProblems(problems) {
  const items = problems.map((problem) => createElement("li", "failure", problem));
  getElement("problems").replaceChildren(...(items.length ? items : [createElement("li", "healthy", "None")]));
}

function createNodeRow(node) {
  const disk = node.report?.disk;
  const severity = node.state === "down" ? "failure" : node.state !== "up" || disk?.slow ? "warning" : "healthy";
  const details = disk ? `fsync p99 ${formatMs(toNumber(disk.fsyncP99Ms))}, ${formatBytes(toNumber(disk.freeBytes))} free` : "";
  return createElement("div", `node ${severity}`,
    createElement("strong", "", `node ${node.id}`),
    createElement("span", "", `${node.state}${disk?.slow ? ", slow disk" : ""}`),
    createElement("span", "note", details));
}

function renderZones(nodes) {
  const zones = [...new Set(nodes.map((node) => node.zone))].sort();
  getElement("zones").replaceChildren(...zones.map((zone) => createElement("div", "",
    createElement("h3", "", `zone ${zone}`), ...nodes.filter((node) => node.zone === zone).map(createNodeRow))));
}

// renderLatencyPlot plots field of samples for the maxSeriesCount nodes with the highest peaks.
function renderLatencyPlot(id, field, targetMs) {
  const width = 640, height = 190, left = 44, right = width - 8, top = 8, bottom = height - 20;
  const peaks = new Map();
  for (const { reports } of samples) {
    for (const [nodeId, report] of reports) peaks.set(nodeId, Math.max(peaks.get(nodeId) ?? 0, report[field]));
  }
  const nodeIds = [...peaks.keys()].sort((a, b) => peaks.get(b) - peaks.get(a)).slice(0, maxSeriesCount).sort((a, b) => a - b);
  const maxExponent = Math.ceil(Math.log10(Math.max(100, ...peaks.values())));
  const latest = samples.at(-1);
  const spanMs = Math.max(minPlotSpanMs, latest.time - samples[0].time);
  const getX = (time) => right - ((latest.time - time) / spanMs) * (right - left);
  const getY = (value) => bottom - ((Math.log10(Math.max(value, 0.1)) + 1) / (maxExponent + 1)) * (bottom - top);
  const svg = createSvgElement("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": "Latency over time" });
  const addGridLine = (value, className) => svg.append(
    createSvgElement("line", { x1: left, x2: right, y1: getY(value), y2: getY(value), class: className }),
    createSvgElement("text", { x: left - 6, y: getY(value) + 4, "text-anchor": "end" }, String(value)));
  for (let exponent = -1; exponent <= maxExponent; exponent++) addGridLine(10 ** exponent, "");
  if (targetMs) addGridLine(targetMs, "target");
  svg.append(
    createSvgElement("text", { x: left, y: height - 4 }, `${Math.round(spanMs / 1000)} s ago`),
    createSvgElement("text", { x: right, y: height - 4, "text-anchor": "end" }, "now"));

  const legend = createElement("div", "legend");
  for (const nodeId of nodeIds) {
    // A sample without a measurement leaves a gap. "h0" draws an isolated sample as a dot.
    let path = "", connected = false;
    for (const { time, reports } of samples) {
      const value = reports.get(nodeId)?.[field];
      if (value) path += `${connected ? "L" : "M"}${getX(time).toFixed(1)} ${getY(value).toFixed(1)}h0`;
      connected = Boolean(value);
    }
    svg.append(createSvgElement("path", { d: path, stroke: getNodeColor(nodeId) }));
    const value = latest.reports.get(nodeId)?.[field];
    const entry = createElement("span", "", `● node ${nodeId}: ${value ? formatMs(value) : "no data"}`);
    entry.style.color = getNodeColor(nodeId);
    legend.append(entry);
  }
  getElement(id).replaceChildren(svg, legend);
}

// renderBars draws one stacked bar for each of rows: {label, fractions, text, flagged}.
function renderBars(id, rows) {
  const cells = rows.flatMap(({ label, fractions, text, flagged }) => {
    const segments = fractions.map((fraction) => {
      const segment = createElement("span", "");
      segment.style.width = `${Math.min(fraction || 0, 1) * 100}%`;
      return segment;
    });
    const labelCell = createElement("span", "label", label);
    labelCell.title = label;
    return [labelCell, createElement("div", "track", ...segments), createElement("span", flagged ? "warning" : "", text)];
  });
  getElement(id).replaceChildren(...(cells.length ? cells : [createElement("span", "note", "No data")]));
}

// renderWindows sums, for each disk, the credit windows of the leaders that write to it.
function renderWindows(nodes) {
  const windows = nodes.flatMap((node) => node.report?.windows ?? []);
  const rows = nodes.flatMap((node) => {
    const diskWindows = windows.filter((report) => report.nodeId === node.id);
    if (!diskWindows.length) return [];
    const outstandingBytes = sumValues(diskWindows.map((report) => toNumber(report.outstandingBytes)));
    const windowBytes = sumValues(diskWindows.map((report) => toNumber(report.windowBytes)));
    const slow = diskWindows.some((report) => report.slow);
    return [{
      label: `node ${node.id}`,
      fractions: [outstandingBytes / Math.max(windowBytes, 1)],
      text: `${formatBytes(outstandingBytes)} of ${formatBytes(windowBytes)}${slow ? ", slow" : ""}`,
      flagged: slow,
    }];
  });
  renderBars("windows", rows.sort((a, b) => b.fractions[0] - a.fractions[0]));
}

function renderLeaders(nodes, groups) {
  renderBars("leaders", nodes.map((node) => {
    const leaderCount = groups.filter((group) => group.leaderNodeId === node.id).length;
    const replicaCount = groups.filter((group) => group.replicaNodeIds?.includes(node.id)).length;
    const laggingCount = groups.filter((group) => group.laggingNodeIds?.includes(node.id)).length;
    return {
      label: `node ${node.id}`,
      fractions: [leaderCount / replicaCount],
      text: `${leaderCount} of ${replicaCount}${laggingCount ? `, ${laggingCount} lagging` : ""}`,
      flagged: laggingCount > 0,
    };
  }));
}

function renderTenants(nodes) {
  const getRate = (usage) => toNumber(usage.pointRate) + toNumber(usage.bulkRate);
  // A tenant is reported twice after a leader change; the higher rate is kept.
  const usages = nodes.flatMap((node) => node.report?.tenants ?? []).sort((a, b) => getRate(a) - getRate(b));
  const busiest = [...new Map(usages.map((usage) => [usage.tenant, usage])).values()]
    .sort((a, b) => getRate(b) - getRate(a)).slice(0, maxTenantCount);
  renderBars("tenants", busiest.map((usage) => ({
    label: usage.tenant,
    fractions: [usage.pointRate, usage.bulkRate].map((rate) => toNumber(rate) / getRate(busiest[0])),
    text: `${formatBytes(getRate(usage))}/s${usage.p99Ms ? `, p99 ${formatMs(usage.p99Ms)}` : ""}${usage.throttled ? ", throttled" : ""}`,
    flagged: usage.throttled,
  })));
}

function renderStatus({ nodes = [], groups = [], problems = [] }) {
  const time = Date.now();
  const reports = new Map(nodes.filter((node) => node.report).map(({ id, report }) => [id, {
    // A stalled fsync has not completed, so only its age shows it.
    fsyncMs: Math.max(toNumber(report.disk?.fsyncP99Ms), toNumber(report.disk?.oldestFsyncAgeMs)),
    commitMs: toNumber(report.inShareP99Ms),
  }]));
  samples = [...samples.filter((sample) => time - sample.time <= historyMs), { time, reports }];
  const upCount = nodes.filter((node) => node.state === "up").length;
  const ledCount = groups.filter((group) => group.leaderNodeId).length;
  getElement("summary").textContent = `${upCount} of ${nodes.length} nodes up · ${ledCount} of ${groups.length} groups with a leader · ` +
    `updated ${new Date(time).toLocaleTimeString()}`;
  renderProblems(problems);
  renderZones(nodes);
  renderLatencyPlot("fsync-plot", "fsyncMs");
  renderLatencyPlot("commit-plot", "commitMs", latencyTargetMs);
  renderWindows(nodes);
  renderLeaders(nodes, groups);
  renderTenants(nodes);
  getElement("dashboard").hidden = false;
}

function showError(message) {
  getElement("error").textContent = message;
  getElement("error").hidden = !message;
  getElement("dashboard").classList.toggle("stale", Boolean(message));
}

function showSignIn(message) {
  pollGeneration++;
  samples = [];
  sessionStorage.removeItem(tokenStorageKey);
  getElement("summary").textContent = "";
  getElement("dashboard").hidden = getElement("sign-out").hidden = true;
  getElement("sign-in").hidden = false;
  getElement("token").focus();
  showError(message);
}

async function fetchStatus(token) {
  const response = await fetch("/v1/status", {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(requestTimeoutMs),
  });
  if (response.ok) return response.json();
  const failure = await response.json().catch(() => ({}));
  throw Object.assign(new Error(failure.message ?? `HTTP ${response.status}`), { httpStatus: response.status });
}

async function pollStatus(token) {
  const generation = ++pollGeneration;
  sessionStorage.setItem(tokenStorageKey, token);
  getElement("sign-in").hidden = true;
  getElement("sign-out").hidden = false;
  while (generation === pollGeneration) {
    try {
      const status = await fetchStatus(token);
      if (generation !== pollGeneration) return;
      renderStatus(status);
      showError("");
    } catch (error) {
      if (generation !== pollGeneration) return;
      if (error.httpStatus === 401 || error.httpStatus === 403) showSignIn(`The token was refused: ${error.message}`);
      else showError(`GET /v1/status failed, retrying: ${error.message}`);
    }
    await new Promise((resolve) => setTimeout(resolve, pollIntervalMs));
  }
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  pollStatus(getElement("token").value.trim());
  getElement("token").value = "";
});
getElement("sign-out").addEventListener("click", () => showSignIn(""));

const storedToken = sessionStorage.getItem(tokenStorageKey);
if (storedToken) pollStatus(storedToken);
else showSignIn("");
