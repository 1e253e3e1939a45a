// Renders /api/view. Data enters the page only as text nodes and attribute values.
"use strict";

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10000;
const MAX_LISTED_CLAIM_COUNT = 2;
const SVG_TAGS = new Set(["svg", "line", "polyline", "text"]);

function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter((child) => child !== null));
  return element;
}

const createText = (className, text) => createElement("span", { class: className }, text);

// replaceContent leaves an element unchanged while text in it is selected, so that it can be copied.
function replaceContent(id, ...children) {
  const element = document.getElementById(id), selection = getSelection();
  if (selection.isCollapsed || !element.contains(selection.anchorNode)) element.replaceChildren(...children.flat());
}

const formatCount = (count) => Math.round(count).toLocaleString("en-US");
const formatCompact = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 }).format;
const formatPercent = (share) => `${Math.floor(100 * share)}%`;
const formatTime = (time) => new Date(time).toLocaleTimeString("en-GB");
const formatGibibytes = (bytes) => `${formatCompact(bytes / 2 ** 30)} GiB`;

function formatSeconds(seconds) {
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  const minutes = Math.round(seconds / 60);
  return minutes < 120 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

function createTable(headings, rows) {
  if (rows.length === 0) return createText("muted", "None.");
  const createRow = (tag, cells) => createElement("tr", {}, cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings), rows.map((cells) => createRow("td", cells)));
}

function createLegend(entries) {
  return createElement("div", { class: "legend" },
    entries.map(([className, label]) => createElement("span", {}, createElement("i", { class: className }), label)));
}

function createMap(job, map) {
  const cells = map.cells.map((cell) => createElement("span", {
    class: cell.running_count ? "running" : cell.pending_count ? "pending" : "done",
    title: `from key ${cell.start_key}: ${cell.done_count} done, ${cell.running_count} running, ${cell.pending_count} pending ${cell.worker}`,
  }));
  const rowCount = { scan: job.rows_scanned, ingest: job.rows_ingested, validate: job.rows_validated }[map.phase];
  const rows = rowCount === undefined ? "" : `${formatCompact(rowCount)} rows, `;
  return createElement("div", { class: "map-row" },
    map.phase, createElement("div", { class: "map" }, cells), createText("muted", `${rows}${formatCount(map.subtask_count)} subtasks`));
}

function createActiveJob(job) {
  const figures = [
    ["state", `${job.state}: ${job.phase}`],
    [`of ${formatCount(job.rows_total)} rows`, formatPercent(job.progress)],
    ["remaining", job.eta_seconds ? formatSeconds(job.eta_seconds) : "unknown"],
    ["rows/s", formatCompact(job.rows_per_second)],
    ["elapsed", formatSeconds(job.elapsed_seconds)],
    ["interrupted claims", formatCount(job.interrupted_claim_count)],
    ["stale epochs / tokens", `${formatCount(job.stale_epoch_rejection_count)} / ${formatCount(job.stale_token_rejection_count)}`],
  ];
  return createElement("article", {},
    createElement("h3", {}, `Job ${job.id}: ${job.indexes.join(", ")} on ${job.table}`),
    createElement("div", { class: "figures" },
      figures.map(([label, value]) => createElement("div", {}, createElement("strong", {}, value), createText("muted", label)))),
    job.wait_reason ? createElement("p", { class: "warning" }, `Waiting: ${job.wait_reason}`) : null,
    job.error ? createElement("p", { class: "bad" }, job.error) : null,
    (job.maps ?? []).map((map) => createMap(job, map)),
    job.maps ? createLegend([["done", "done"], ["running", "claimed"], ["pending", "pending; subtasks are in key order"]]) : null);
}

function renderJobs(jobs) {
  const isFinished = (job) => job.state === "public" || job.state === "rolled_back";
  const activeJobs = jobs.filter((job) => !isFinished(job)).reverse().map(createActiveJob);
  const finishedRows = jobs.filter(isFinished).map((job) => [
    job.id, job.table, job.indexes.join(", "), formatCount(job.rows_total), formatSeconds(job.elapsed_seconds),
    job.state === "public" ? createText("good", "public") : createText("bad", `rolled back: ${job.error}`),
  ]);
  replaceContent("jobs",
    activeJobs.length ? activeJobs : createElement("p", { class: "muted" }, "No build is running. CREATE INDEX starts one."),
    finishedRows.length ? createTable(["Job", "Table", "Indexes", "Rows", "Duration", "Result"], finishedRows) : []);
}

// renderChart draws two series, each a [field, label] pair.
function renderChart(id, points, series) {
  if (points.length < 2) return replaceContent(id, createText("muted", "Collecting samples…"));
  const width = 600, height = 150, left = 48, top = 8, bottom = height - 20;
  const startTime = points[0].unix_ms, endTime = points.at(-1).unix_ms;
  const peak = Math.max(...points.flatMap((point) => series.map(([field]) => point[field]))) || 1;
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const limit = [1, 2, 4, 6, 8, 10].map((factor) => factor * magnitude).find((candidate) => candidate >= peak);
  const getX = (time) => left + (width - left) * (time - startTime) / (endTime - startTime);
  const getY = (value) => bottom - (bottom - top) * value / limit;
  const classNames = ["first", "second"];
  replaceContent(id,
    createElement("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": id },
      [0, limit / 2, limit].flatMap((value) => [
        createElement("line", { x1: left, x2: width, y1: getY(value), y2: getY(value) }),
        createElement("text", { x: left - 6, y: getY(value) + 4, "text-anchor": "end" }, formatCompact(value)),
      ]),
      createElement("text", { x: left, y: height - 4 }, formatTime(startTime)),
      createElement("text", { x: width, y: height - 4, "text-anchor": "end" }, formatTime(endTime)),
      series.map(([field], index) => createElement("polyline", {
        class: classNames[index], points: points.map((point) => `${getX(point.unix_ms)},${getY(point[field])}`).join(" "),
      }))),
    createLegend(series.map(([field, label], index) => [classNames[index], `${label}: ${formatCompact(points.at(-1)[field])}`])));
}

function renderNodes(nodes) {
  // Among hundreds of nodes, the first are those with a problem, the leaders and the stores that slow a build.
  const getRank = (node) => node.problem ? -2 : node.is_owner || node.is_meta_leader ? -1 : node.store?.build_share ?? 1;
  const selectNodes = (...roles) => nodes.filter((node) => roles.includes(node.role)).sort((left, right) => getRank(left) - getRank(right));
  const createClaims = (claims) => createElement("span", { title: claims.join("\n") },
    claims.length > MAX_LISTED_CLAIM_COUNT ? `${claims.length} claims: ${claims[0]}, …` : claims.join(", "));
  const createState = (node) => node.problem ? createText("bad", node.problem) : createText("good", "alive");
  replaceContent("workers", createTable(["Name", "State", "Role", "Claims under its lease"], selectNodes("worker").map((node) => [
    node.name, createState(node), node.is_owner ? "owner" : "", createClaims(node.claims ?? []),
  ])));
  replaceContent("stores", createTable(["Name", "State", "Zone", "Replicas", "Leaders", "Free", "Build share", "p99 ms"], selectNodes("store").map((node) => [
    node.name, createState(node), node.zone, ...(node.store ? [
      formatCount(node.store.replica_count), formatCount(node.store.leader_count), formatGibibytes(node.store.available_bytes),
      formatPercent(node.store.build_share), node.store.foreground_p99_ms.toFixed(1),
    ] : []),
  ])));
  replaceContent("others", createTable(["Name", "State", "Zone", "Role", "Address"], selectNodes("meta", "gateway").map((node) => [
    node.name, createState(node), node.zone, node.is_meta_leader ? "meta leader" : node.role, node.address,
  ])));
}

function renderView(view) {
  const nodes = view.nodes, points = view.points ?? [];
  const problemCount = nodes.filter((node) => node.problem).length;
  replaceContent("summary",
    problemCount ? createText("bad", `${problemCount} of ${nodes.length} nodes need attention`) : createText("good", `all ${nodes.length} nodes are healthy`),
    ` · ${formatCount(view.range_count)} ranges · ${formatCount(points.at(-1)?.statements_per_second ?? 0)} statements/s · ${view.version}`);
  renderJobs(view.jobs ?? []);
  renderChart("throughput", points, [["scan_rows_per_second", "scan"], ["ingest_rows_per_second", "ingest"]]);
  renderChart("latency", points, [["read_p99_ms", "reads"], ["write_p99_ms", "writes"]]);
  renderNodes(nodes);
  replaceContent("events", createTable(["Time", "Kind", "Details"],
    (view.events ?? []).reverse().map((event) => [formatTime(event.time), event.kind, event.message])));
}

async function refreshPage() {
  let message;
  try {
    // A relative URL would inherit any password in the page's URL, which fetch rejects.
    const response = await fetch(`${location.origin}${location.pathname}api/view`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    const view = await response.json();
    if (view.nodes) renderView(view);
    message = view.error;
  } catch (error) {
    message = `This gateway does not answer (${error.message}).`;
  }
  document.getElementById("error").hidden = !message;
  replaceContent("error", message ? `${message}\nThe figures below are out of date.` : "");
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
