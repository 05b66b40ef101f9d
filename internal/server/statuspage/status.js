// Signs in, polls /v1/status and plots it.

import { fetchJson, tokenStorageKey } from "./api.js";
import { createElement, createSvgElement, formatBytes, formatMs, getElement, toNumber } from "./elements.js";
import { loadHistory, renderWorstTenants } from "./tenants.js";

const pollIntervalMs = 1000;
// A node answers within a second, even if other nodes do not.
const requestTimeoutMs = 3000;
const historyMs = 120000;
const minPlotSpanMs = 10000;
const maxSeriesCount = 12;
const maxTenantCount = 12;
const classesBySeverity = { critical: "failure", warning: "warning", info: "note" };

// One element per poll within historyMs: {time, reports: Map of node ID to latencies}.
let samples = [];
// Incremented at each sign-in and sign-out, which ends the previous polling loop.
let pollGeneration = 0;
let latencyTargetMs = 0;
let lastStatusTime = null;

const sumValues = (values) => values.reduce((total, value) => total + value, 0);
// The golden angle keeps the hues of consecutive node IDs far apart.
const getNodeColor = (nodeId) => `hsl(${(nodeId * 137.5 + 75) % 360} 65% 45%)`;

function renderProblems(problems) {
  const items = problems.map(({ kind, severity, message }) =>
    createElement("li", classesBySeverity[severity] ?? "failure", message, " ", createElement("code", "note", kind)));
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
    // A missing measurement leaves a gap, and so does a time without polls. "h0" draws an isolated sample as a dot.
    let path = "", previousTime = -Infinity;
    for (const { time, reports } of samples) {
      const value = reports.get(nodeId)?.[field];
      const isConnected = time - previousTime <= pollIntervalMs + requestTimeoutMs;
      if (value) path += `${isConnected ? "L" : "M"}${getX(time).toFixed(1)} ${getY(value).toFixed(1)}h0`;
      previousTime = value ? time : -Infinity;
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
  const distinctUsages = [...new Map(usages.map((usage) => [usage.tenant, usage])).values()];
  renderWorstTenants(distinctUsages);
  const busiest = distinctUsages.sort((a, b) => getRate(b) - getRate(a)).slice(0, maxTenantCount);
  renderBars("tenants", busiest.map((usage) => ({
    label: usage.tenant,
    fractions: [usage.pointRate, usage.bulkRate].map((rate) => toNumber(rate) / getRate(busiest[0])),
    text: `${formatBytes(getRate(usage))}/s${usage.p99Ms ? `, p99 ${formatMs(usage.p99Ms)}` : ""}${usage.throttled ? ", throttled" : ""}`,
    flagged: usage.throttled,
  })));
}

// plotSample adds the latencies of nodes to the plots.
function plotSample(nodes) {
  const time = Date.now();
  const reports = new Map(nodes.filter((node) => node.report).map(({ id, report }) => [id, {
    // A stalled fsync has not completed, so only its age shows it.
    fsyncMs: Math.max(toNumber(report.disk?.fsyncP99Ms), toNumber(report.disk?.oldestFsyncAgeMs)),
    commitMs: toNumber(report.inShareP99Ms),
  }]));
  samples = [...samples.filter((sample) => time - sample.time <= historyMs), { time, reports }];
  renderLatencyPlot("fsync-plot", "fsyncMs");
  renderLatencyPlot("commit-plot", "commitMs", latencyTargetMs);
}

function renderStatus({ nodes = [], groups = [], problemDetails = [] }) {
  lastStatusTime = new Date();
  const targetSeconds = Math.max(0, ...nodes.map((node) => toNumber(node.report?.inShareLatency?.targetSeconds)));
  latencyTargetMs = Math.round(targetSeconds * 1e6) / 1000;
  const upCount = nodes.filter((node) => node.state === "up").length;
  const ledCount = groups.filter((group) => group.leaderNodeId).length;
  getElement("summary").textContent = `${upCount} of ${nodes.length} nodes up · ${ledCount} of ${groups.length} groups with a leader · ` +
    `updated ${lastStatusTime.toLocaleTimeString()}`;
  renderProblems(problemDetails);
  renderZones(nodes);
  plotSample(nodes);
  renderWindows(nodes);
  renderLeaders(nodes, groups);
  renderTenants(nodes);
  showError("");
  if (getElement("dashboard").hidden) loadHistory();
  getElement("dashboard").hidden = false;
}

// renderUnknownStatus removes all that describes the present, because the last status may no longer be true.
function renderUnknownStatus(error) {
  getElement("summary").textContent = `Status unknown${lastStatusTime ? ` since ${lastStatusTime.toLocaleTimeString()}` : ""}`;
  showError(`The node at ${location.host} gives no status, retrying: ${error.message}. Open this page on another node.`);
  getElement("problems").replaceChildren(createElement("li", "failure", "Unknown"));
  plotSample([]);
}

function showError(message) {
  getElement("error").textContent = message;
  getElement("error").hidden = !message;
  getElement("dashboard").classList.toggle("stale", Boolean(message));
}

function showSignIn(message) {
  pollGeneration++;
  samples = [];
  lastStatusTime = null;
  sessionStorage.removeItem(tokenStorageKey);
  getElement("summary").textContent = "";
  getElement("dashboard").hidden = getElement("sign-out").hidden = true;
  getElement("sign-in").hidden = false;
  getElement("token").focus();
  showError(message);
}

async function pollStatus() {
  const generation = ++pollGeneration;
  getElement("sign-in").hidden = true;
  getElement("sign-out").hidden = false;
  while (generation === pollGeneration) {
    try {
      const status = await fetchJson("/v1/status", requestTimeoutMs);
      if (generation !== pollGeneration) return;
      renderStatus(status);
    } catch (error) {
      if (generation !== pollGeneration) return;
      if (error.httpStatus === 401 || error.httpStatus === 403) showSignIn(`The token was refused: ${error.message}`);
      else renderUnknownStatus(error);
    }
    await new Promise((resolve) => setTimeout(resolve, pollIntervalMs));
  }
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = getElement("token").value.trim();
  getElement("token").value = "";
  const invalidCharacter = token.match(/[^\w.-]/u)?.[0];
  if (invalidCharacter) {
    showSignIn(`The token contains ${JSON.stringify(invalidCharacter)}. A token has only letters, digits, ".", "-" and "_": ` +
      "paste it without quotes or spaces.");
    return;
  }
  sessionStorage.setItem(tokenStorageKey, token);
  pollStatus();
});
getElement("sign-out").addEventListener("click", () => showSignIn(""));

if (sessionStorage.getItem(tokenStorageKey)) pollStatus();
else showSignIn("");
