// The worst tenants, the tenant search and the usage history. The URL's fragment names the selected tenant.

import { fetchPages } from "./api.js";
import { createElement, createTable, formatBytes, formatMs, getElement, toNumber } from "./elements.js";

const maxListedCount = 10;
const historyMinuteCount = 60;

// A promise of every tenant's name, or null before a search.
let tenantNames = null;
// Incremented by each request for the history, so that an earlier response is ignored.
let historyGeneration = 0;

const formatRate = (rate) => `${formatBytes(toNumber(rate))}/s`;
const formatLatency = (value) => (value ? formatMs(value) : "–");
const formatMinute = (time) => new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "short", hourCycle: "h23" });

function createTenantLink(name) {
  return Object.assign(createElement("a", "", name), { href: `#${new URLSearchParams({ tenant: name })}` });
}

// selectWorst accepts both TenantUsage and UsageRow messages. A tenant over its share is expected to be slow.
function selectWorst(usages) {
  const isOverShare = (usage) => usage.throttled || usage.withinShare === false;
  const isOverQuota = (usage) => usage.overQuota ?? usage.refusalCounts?.QUOTA_EXCEEDED;
  const getRank = (usage) => (usage.missedTarget ? 3 : isOverQuota(usage) ? 2 : isOverShare(usage) ? 0 : 1);
  return usages.toSorted((a, b) => getRank(b) - getRank(a) || toNumber(b.p99Ms) - toNumber(a.p99Ms)).slice(0, maxListedCount);
}

function createCondition(usage) {
  if (usage.missedTarget) return createElement("span", "failure", "misses the target");
  if (usage.overQuota) return createElement("span", "warning", "refused at its quota");
  return usage.throttled ? "throttled" : "";
}

export function renderWorstTenants(usages) {
  // Replacing a link between the press and the release of a button would lose the click.
  if (getElement("worst-tenants").matches(":active")) return;
  getElement("worst-tenants").replaceChildren(createTable({
    Tenant: (usage) => createTenantLink(usage.tenant),
    p99: (usage) => formatLatency(usage.p99Ms),
    Rate: (usage) => formatRate(usage.pointRate),
    Condition: createCondition,
  }, selectWorst(usages), "No appends in the last 20 s."));
}

function createVerdict(row) {
  if (row.missedTarget) return createElement("span", "failure", "missed");
  return row.withinShare && toNumber(row.pointCount) ? createElement("span", "healthy", "met") : "–";
}

const historyColumns = {
  Appends: (row) => (toNumber(row.pointCount) + toNumber(row.bulkCount)).toLocaleString(),
  Rate: (row) => formatRate(row.pointRate),
  Guaranteed: (row) => formatRate(row.guaranteedRate),
  Bulk: (row) => formatRate(row.bulkRate),
  Share: (row) => (row.withinShare ? "within" : createElement("span", "warning", "over")),
  p50: (row) => formatLatency(row.p50Ms),
  p99: (row) => formatLatency(row.p99Ms),
  Max: (row) => formatLatency(row.maxMs),
  Target: createVerdict,
  Unavailable: (row) => (toNumber(row.unavailableMs) ? `${toNumber(row.unavailableMs) / 1000} s` : ""),
  Refused: (row) => Object.entries(row.refusalCounts ?? {}).map(([reason, count]) => `${reason} ${count}`).join(", "),
};

async function fetchHistoryElements(name, lastTime) {
  const firstTime = new Date(lastTime - (historyMinuteCount - 1) * 60000);
  const pages = await fetchPages("/v1/usage", {
    tenant: name, summary: !name, from: firstTime.toISOString(), to: lastTime.toISOString(),
  });
  const rows = pages.flatMap((page) => page.rows ?? []);
  const missingNodeIds = [...new Set(pages.flatMap((page) => page.missingNodeIds ?? []))];
  const firstColumn = name
    ? { Minute: (row) => formatMinute(row.startTime) }
    : { Tenant: (row) => (row.tenant ? createTenantLink(row.tenant) : `deleted, ID ${row.tenantId}`) };
  return [
    createElement("h3", "", `${name || "Worst tenants"}, ${formatMinute(firstTime)} to ${formatMinute(lastTime)}`),
    missingNodeIds.length ? createElement("p", "warning", `Appends that node ${missingNodeIds.join(" or ")} led may be missing.`) : "",
    createTable({ ...firstColumn, ...historyColumns }, name ? rows.toReversed() : selectWorst(rows), "No appends in this hour."),
  ];
}

// loadHistory shows the minutes of the selected tenant or, without one, the worst tenants of the hour.
export async function loadHistory() {
  const generation = ++historyGeneration;
  const name = new URLSearchParams(location.hash.slice(1)).get("tenant") ?? "";
  getElement("all-tenants").hidden = !name;
  getElement("history").replaceChildren(createElement("p", "note", "Loading…"));
  const elements = await fetchHistoryElements(name, new Date(getElement("history-end").value || Date.now()))
    .catch((error) => [createElement("p", "failure", `The history could not be loaded: ${error.message}`)]);
  if (generation === historyGeneration) getElement("history").replaceChildren(...elements);
}

async function renderMatches() {
  tenantNames ??= fetchPages("/v1/tenants").then((pages) => pages.flatMap((page) => page.tenants ?? []).map(({ name }) => name));
  try {
    const names = await tenantNames;
    const text = getElement("search").value.trim().toLowerCase();
    const matches = names.filter((name) => text && name.toLowerCase().includes(text)).sort((a, b) => a.length - b.length);
    getElement("matches").replaceChildren(...matches.slice(0, maxListedCount).map(createTenantLink),
      createElement("span", "note", text ? `${matches.length} of ${names.length} tenants match` : ""));
  } catch (error) {
    tenantNames = null;
    getElement("matches").replaceChildren(createElement("span", "failure", `The tenants could not be listed: ${error.message}`));
  }
}

getElement("search").addEventListener("focus", () => { tenantNames = null; });
getElement("search").addEventListener("input", renderMatches);
getElement("search").addEventListener("keydown", (event) => {
  if (event.key === "Enter") renderMatches().then(() => getElement("matches").querySelector("a")?.click());
});
getElement("history-end").addEventListener("change", loadHistory);
getElement("reload-history").addEventListener("click", loadHistory);
addEventListener("hashchange", () => loadHistory().then(() => getElement("history-panel").scrollIntoView({ block: "nearest" })));
