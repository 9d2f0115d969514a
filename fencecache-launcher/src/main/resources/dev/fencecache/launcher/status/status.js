"use strict";

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 8000;
const STALENESS_BOUND_S = 5;
const MISSING = "–";
const STATE_CLASSES = { serving: "normal", unreachable: "error", drained: "secondary" };

/** Creates an element. Strings become text nodes, so a key is never parsed as markup. */
function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

function replaceChildren(id, children) {
  document.getElementById(id).replaceChildren(...children);
}

function formatCount(value) {
  return value === undefined ? MISSING : Math.round(value).toLocaleString("en-US");
}

function formatSeconds(seconds) {
  if (seconds === undefined) return MISSING;
  return seconds < 1 ? `${formatCount(seconds * 1000)} ms` : `${seconds.toFixed(1)} s`;
}

function formatBytes(byteCount) {
  if (byteCount === undefined) return MISSING;
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const unitIndex = Math.floor(Math.log2(Math.max(1, byteCount)) / 10);
  const value = byteCount / 1024 ** unitIndex;
  return `${value.toFixed(unitIndex > 0 && value < 10 ? 1 : 0)} ${units[unitIndex]}`;
}

function formatShare(share) {
  return share === undefined ? MISSING : `${formatCount(share * 100)}%`;
}

function computeLoad(node) {
  const load = node?.reads_per_s / node?.read_capacity;
  return Number.isFinite(load) ? load : undefined;
}

function createMeterCell(text, value, max) {
  if (value === undefined) return createElement("td", "", MISSING);
  const range = { max, low: 0.5 * max, high: 0.9 * max, optimum: 0, value };
  return createElement("td", "", text, Object.assign(document.createElement("meter"), range));
}

function createNodeRow(node) {
  const state = node.primary ? `${node.state} (primary)` : node.state;
  const load = computeLoad(node);
  return createElement(
    "tr",
    "",
    createElement("td", "text", node.id),
    createElement("td", `text ${STATE_CLASSES[node.state] ?? "warning"}`, state),
    createElement("td", "text secondary", node.address),
    createMeterCell(formatSeconds(node.freshness_age_s), node.freshness_age_s, STALENESS_BOUND_S),
    createElement("td", "", formatCount(node.position_lag)),
    createElement("td", "", formatCount(node.reads_per_s)),
    createMeterCell(formatShare(load), load, 1),
    createElement("td", node.refusals_per_s > 0 ? "error" : "", formatCount(node.refusals_per_s)),
    createElement("td", "", formatBytes(node.memory_used_bytes)),
    createElement("td", "", formatBytes(node.resident_bytes)),
  );
}

function renderTotals(nodes) {
  const sumField = (selection, field) => selection.reduce((sum, node) => sum + (node[field] ?? 0), 0);
  const primary = nodes.find((node) => node.primary);
  const servingNodes = nodes.filter((node) => node.state === "serving");
  const cacheNodes = servingNodes.filter((node) => node.role === "cache");
  const ages = cacheNodes.map((node) => node.freshness_age_s).filter(Number.isFinite);
  const totals = {
    "Nodes serving": `${servingNodes.length} of ${nodes.length}`,
    "Worst cache freshness": formatSeconds(ages.length > 0 ? Math.max(...ages) : undefined),
    "Cache reads/s": formatCount(sumField(cacheNodes, "reads_per_s")),
    "Commits/s": formatCount(primary?.commits_per_s),
    "Primary load": formatShare(computeLoad(primary)),
    "Refusals/s": formatCount(sumField(nodes, "refusals_per_s")),
  };
  const createTotal = ([label, value]) =>
    createElement("div", "", createElement("dt", "", label), createElement("dd", "", value));
  replaceChildren("totals", Object.entries(totals).map(createTotal));
}

function renderKeys(id, entries, formatEntry) {
  const createRow = (className, key, figure) =>
    createElement("tr", "", createElement("td", className, key), createElement("td", "", figure));
  const rows = entries.map((entry) => createRow("text key", entry.key, formatEntry(entry)));
  replaceChildren(id, rows.length > 0 ? rows : [createRow("text secondary", "None observed", "")]);
}

function renderHealth(className, text) {
  Object.assign(document.getElementById("health"), { className: `badge ${className}`, textContent: text });
  document.querySelector("main").classList.toggle("outdated", text === "Disconnected");
}

function renderStatus(status) {
  if (status.primary_id === undefined) renderHealth("error", "No primary");
  else if (status.warnings.length > 0) renderHealth("warning", "Degraded");
  else renderHealth("normal", "Healthy");
  replaceChildren("update-time", [`Updated ${new Date().toLocaleTimeString()}`]);
  replaceChildren("warnings", status.warnings.map((warning) => createElement("li", "", warning)));
  replaceChildren("nodes", status.nodes.map(createNodeRow));
  renderTotals(status.nodes);
  renderKeys("hottest-keys", status.keys.hottest, (entry) => formatCount(entry.reads_per_s));
  renderKeys("largest-keys", status.keys.largest, (entry) => formatBytes(entry.value_bytes));
}

async function refreshStatus() {
  try {
    // fetch rejects a URL with credentials, which a relative one would inherit from the page.
    const url = new URL("cluster", location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(`${url} returned status=${response.status}`);
    renderStatus(await response.json());
  } catch (error) {
    console.error(error);
    renderHealth("error", "Disconnected");
  }
  setTimeout(refreshStatus, REFRESH_INTERVAL_MS);
}

refreshStatus();
