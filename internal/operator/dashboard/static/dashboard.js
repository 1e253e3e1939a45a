// Renders /api/view. Data enters the page only as text nodes and attribute values.
"use strict";

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10000;
const MAX_LISTED_CLAIM_COUNT = 2;
const SVG_TAGS = new Set(["svg", "line", "path", "rect", "text"]);
// The page reports errors if more than MAX_ERROR_SHARE of the statements of the last ERROR_WINDOW_MS have failed.
const MAX_ERROR_SHARE = 0.01, ERROR_WINDOW_MS = 10000;
// A cell with more characters may be truncated, and has a tooltip.
const MAX_CELL_LENGTH = 20;

function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter((child) => child !== null && child !== ""));
  return element;
}

const createText = (className, text) => createElement("span", { class: className }, text);

// updateChildren gives element the content of source. It reuses the nodes, so that a link keeps its focus and a click in progress.
function updateChildren(element, source) {
  const children = [...source.childNodes];
  children.forEach((child, index) => {
    const existing = element.childNodes[index];
    if (!existing) element.append(child);
    else if (existing.cloneNode().isEqualNode(child.cloneNode())) updateChildren(existing, child);
    else existing.replaceWith(child);
  });
  while (element.childNodes.length > children.length) element.lastChild.remove();
}

// replaceContent leaves an element unchanged while text in it is selected, so that it can be copied.
function replaceContent(id, ...children) {
  const element = document.getElementById(id), selection = getSelection();
  if (!element.classList.toggle("frozen", !selection.isCollapsed && element.contains(selection.anchorNode))) updateChildren(element, createElement("div", {}, ...children));
}

const formatCount = (count) => Math.round(count).toLocaleString("en-US");
const formatCompact = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 }).format;
const formatPercent = (share) => `${Math.floor(100 * share)}%`;
const formatTime = (time) => new Date(time).toLocaleTimeString("en-GB");
const formatDateTime = (time) => new Date(time).toLocaleString("sv-SE", { dateStyle: "short", timeStyle: "long" });
const formatGibibytes = (bytes) => `${formatCompact(bytes / 2 ** 30)} GiB`;

function formatSeconds(seconds) {
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  const minutes = Math.round(seconds / 60);
  return minutes < 120 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

function createTable(headings, rows) {
  if (rows.length === 0) return createText("muted", "None.");
  const createRow = (tag, cells) => createElement("tr", {}, cells.map((cell, index) => {
    const text = cell.textContent ?? String(cell);
    return createElement(tag, { "data-heading": headings[index], ...text.length > MAX_CELL_LENGTH && { title: text } }, cell);
  }));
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

const createHistoryLink = (job) => createElement("a", { href: `#job-${job.id}`, title: "Show this job" }, `Job ${job.id}`);

const isFinished = (job) => ["public", "succeeded", "rolled_back"].includes(job.state);
const formatKind = (job) => job.kind.replaceAll("_", " ");

// createResult describes a finished job, or what has become of the indexes that it built.
function createResult(job) {
  if (job.state === "rolled_back") return createText("bad", "rolled back");
  if (job.is_mismatched) return createText("bad", "found a mismatch");
  if (!job.index_changes) return createText("good", job.state);
  return createElement("span", {}, job.index_changes.flatMap((change, index) => [index ? "; " : "", createText(change.class, change.summary)]));
}

function createJobDetails(job) {
  const rowCounts = [["rows in total", job.rows_total], ["rows read", job.rows_scanned], ["rows written", job.rows_ingested], ["rows validated", job.rows_validated]];
  const figures = [
    ...isFinished(job) ? [["result", createResult(job)]] : [
      ["state", `${job.state}: ${job.phase}`],
      ["of all phases", formatPercent(job.progress)],
      ["remaining", job.eta_seconds ? formatSeconds(job.eta_seconds) : "unknown"],
      ["rows/s", formatCompact(job.rows_per_second)],
    ],
    ...rowCounts.filter(([, count]) => count).map(([label, count]) => [label, formatCompact(count)]),
    ["elapsed", formatSeconds(job.elapsed_seconds)],
    ["interrupted claims", formatCount(job.interrupted_claim_count)],
    ["stale epochs / tokens", `${formatCount(job.stale_epoch_rejection_count)} / ${formatCount(job.stale_token_rejection_count)}`],
  ];
  return createElement("article", {},
    createElement("h3", {}, createHistoryLink(job), ": ", [formatKind(job), job.indexes?.join(", "), job.table && `on ${job.table}`].filter(Boolean).join(" ")),
    createElement("div", { class: "figures" },
      figures.map(([label, value]) => createElement("div", {}, createElement("strong", {}, value), createText("muted", label)))),
    job.wait_reason ? createElement("p", { class: "warning" }, `Waiting: ${job.wait_reason}`) : null,
    job.error ? createElement("p", { class: "bad" }, job.error) : null,
    (job.maps ?? []).map((map) => createMap(job, map)),
    job.maps ? createLegend([["done", "done"], ["running", "claimed"], ["pending", "pending; subtasks are in key order"]]) : null);
}

function renderJobs(jobs) {
  const activeJobs = jobs.filter((job) => !isFinished(job)).sort((left, right) => left.id - right.id).map(createJobDetails);
  const finishedRows = jobs.filter(isFinished).map((job) => [
    createHistoryLink(job), formatDateTime(Date.parse(job.created_at) + 1000 * job.elapsed_seconds),
    formatKind(job), job.table, job.indexes?.join(", ") ?? "", job.rows_scanned ? formatCount(job.rows_scanned) : "", formatSeconds(job.elapsed_seconds),
    job.state === "rolled_back" ? createText("bad", `rolled back: ${job.error}`) : createResult(job),
  ]);
  replaceContent("jobs",
    activeJobs.length ? activeJobs : createElement("p", { class: "muted" }, "No job is running. CREATE INDEX starts one."),
    finishedRows.length ? createTable(["Job", "Ended", "Kind", "Table", "Indexes", "Rows read", "Duration", "Result"], finishedRows) : []);
}

// A scale maps a value to a share of the chart's height, or to NaN for a gap in the line.
function makeLinearScale(values) {
  const peak = Math.max(1, ...values), magnitude = 10 ** Math.floor(Math.log10(peak));
  const limit = [1, 2, 4, 6, 8, 10].map((factor) => factor * magnitude).find((candidate) => candidate >= peak);
  return { ticks: [0, limit / 2, limit], getShare: (value = 0) => value / limit };
}

function makeLogarithmicScale(values) {
  const low = Math.floor(Math.log10(Math.min(1, ...values))), high = Math.ceil(Math.log10(Math.max(10, ...values)));
  return { ticks: Array.from({ length: high - low + 1 }, (_, index) => 10 ** (low + index)), getShare: (value) => (Math.log10(value) - low) / (high - low) };
}

// renderChart draws series, each a [className, field, label] triple. A point omits the fields that are 0.
function renderChart(id, points, makeScale, series) {
  if (points.length < 2) return replaceContent(id, createText("muted", "Not enough samples."));
  const width = 420, height = 160, left = 44, top = 8, bottom = height - 20;
  const startTime = points[0].unix_ms, latest = points.at(-1);
  const scale = makeScale(points.flatMap((point) => series.flatMap(([, field]) => point[field] ?? [])));
  const getX = (time) => left + (width - left) * Math.max(time - startTime, 0) / (latest.unix_ms - startTime);
  const getY = (value) => bottom - (bottom - top) * scale.getShare(value);
  const isGap = (value) => Number.isNaN(getY(value));
  const formatPath = (field) => points.map((point, index) => isGap(point[field]) ? "" :
    `${index === 0 || isGap(points[index - 1][field]) ? "M" : "L"}${getX(point.unix_ms)},${getY(point[field])}h0`).join("");
  const outages = points.filter((point) => point.is_outage).map((point) => {
    const x = getX(point.unix_ms - 1000 * point.seconds);
    return createElement("rect", { class: "outage", x, width: getX(point.unix_ms) - x, y: top, height: bottom - top });
  });
  replaceContent(id,
    createElement("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": id }, outages,
      scale.ticks.flatMap((value) => [
        createElement("line", { x1: left, x2: width, y1: getY(value), y2: getY(value) }),
        createElement("text", { x: left - 6, y: getY(value) + 4, "text-anchor": "end" }, formatCompact(value)),
      ]),
      createElement("text", { x: left, y: height - 4 }, formatTime(startTime)),
      createElement("text", { x: width, y: height - 4, "text-anchor": "end" }, formatTime(latest.unix_ms)),
      series.map(([className, field]) => createElement("path", { class: className, d: formatPath(field) }))),
    createLegend([
      ...series.map(([className, field, label]) => [className, `${label}: ${isGap(latest[field]) ? "none" : formatCompact(latest[field] ?? 0)}`]),
      ...outages.length ? [["outage", "outage"]] : [],
    ]));
}

function renderCharts(points) {
  renderChart("throughput", points, makeLinearScale, [["first", "scan_rows_per_second", "scan"], ["second", "ingest_rows_per_second", "ingest"]]);
  renderChart("statements", points, makeLinearScale, [["first", "statements_per_second", "all"], ["third", "errors_per_second", "failed"]]);
  renderChart("latency", points, makeLogarithmicScale, [["first", "read_p99_ms", "reads"], ["second", "write_p99_ms", "writes"], ["third", "longest_stall_ms", "longest stall"]]);
}

const getSelectedJobID = () => location.hash.match(/^#job-(\d+)$/)?.[1];

let livePoints = [];

async function renderSelectedJob() {
  const jobID = getSelectedJobID();
  document.getElementById("job-page").hidden = !jobID;
  document.getElementById("jobs").parentElement.hidden = Boolean(jobID);
  if (!jobID) return renderCharts(livePoints);
  let content, events = [], points = [];
  try {
    const [job, storedPoints] = await Promise.all([fetchJSON(`api/jobs/${jobID}`), fetchJSON(`api/builds/${jobID}`)]);
    const startTime = Date.parse(job.created_at), storedTime = storedPoints?.at(-1)?.unix_ms ?? startTime;
    const endTime = isFinished(job) ? startTime + 1000 * job.elapsed_seconds : Infinity;
    points = [...storedPoints ?? [], ...livePoints.filter((point) => point.unix_ms > storedTime && point.unix_ms - 1000 * point.seconds < endTime)];
    content = createJobDetails(job);
    if (job.events?.length) events = createTable(["Time", "Kind", "Details"], job.events.reverse().map((event) => [formatDateTime(event.time), event.kind, event.message]));
  } catch (error) {
    content = createText("bad", error.cause === 404 ? `There is no job ${jobID}.` : `Job ${jobID} failed to load (${error.message}).`);
  }
  if (jobID !== getSelectedJobID()) return;
  replaceContent("selected-job", content);
  replaceContent("job-events", events);
  renderCharts(points);
}

const getProblemClass = (problem) => problem === "stopped" ? "warning" : "bad";

function renderNodes(nodes, isOutdated) {
  // Among hundreds of nodes, the first are those with a problem, the leaders and the stores that slow a build.
  const getRank = (node) => node.problem ? -2 : node.is_owner || node.is_meta_leader ? -1 : node.store?.build_share ?? 1;
  const selectNodes = (...roles) => nodes.filter((node) => roles.includes(node.role)).sort((left, right) => getRank(left) - getRank(right));
  const createClaims = (claims) => createElement("span", { title: claims.join("\n") },
    claims.length > MAX_LISTED_CLAIM_COUNT ? `${claims.length} claims: ${claims[0]}, …` : claims.join(", "));
  const createState = (node) => node.problem ? createText(getProblemClass(node.problem), node.problem) : isOutdated ? createText("muted", "unknown") : createText("good", "alive");
  replaceContent("workers", createTable(["Name", "State", "Role", "Claims under its lease"], selectNodes("worker").map((node) => [
    node.name, createState(node), node.is_owner ? "owner" : "", createClaims(node.claims ?? []),
  ])));
  replaceContent("stores", createTable(["Name", "State", "Zone", "Replicas", "Leaders", "Free", "Build share", "p99 ms"], selectNodes("store").map((node) => [
    node.name, createState(node), node.zone, ...(node.store ? [
      formatCount(node.store.replica_count), formatCount(node.store.leader_count), formatGibibytes(node.store.available_bytes),
      formatPercent(node.store.build_share), node.store.foreground_p99_ms.toFixed(1),
    ] : Array(5).fill("–")),
  ])));
  replaceContent("others", createTable(["Name", "State", "Zone", "Role", "Address"], selectNodes("meta", "gateway").map((node) => [
    node.name, createState(node), node.zone, node.is_meta_leader ? "meta leader" : node.role, node.address,
  ])));
}

// listAlerts returns what is wrong at present, most severe first.
function listAlerts(view) {
  const points = view.points ?? [], latest = points.at(-1) ?? {};
  const sumRecent = (field) => points.filter((point) => point.unix_ms > latest.unix_ms - ERROR_WINDOW_MS).reduce((sum, point) => sum + (point[field] ?? 0) * point.seconds, 0);
  const errorShare = Math.min(sumRecent("errors_per_second") / sumRecent("statements_per_second"), 1);
  const problemCount = view.nodes.filter((node) => node.problem).length;
  return [
    view.error && "the meta nodes do not answer",
    view.unavailable_range_count && `${formatCount(view.unavailable_range_count)} ranges are unavailable`,
    ...(view.data_problems ?? []).map((problem) => problem.summary),
    errorShare > MAX_ERROR_SHARE && `${formatPercent(errorShare)} of statements fail`,
    latest.stalled_count && `${formatCount(latest.stalled_count)} statements are stalled, for up to ${formatSeconds((latest.longest_stall_ms ?? 0) / 1000)}`,
    problemCount && `${problemCount} of ${view.nodes.length} nodes need attention`,
  ].filter(Boolean);
}

function renderView(view) {
  const points = view.points ?? [], alerts = listAlerts(view), problems = view.range_problems ?? [];
  const nodeProblems = [...Map.groupBy(view.nodes.filter((node) => node.problem), (node) => node.problem)].map(([problem, nodes]) =>
    createElement("p", {}, createText(getProblemClass(problem), `${problem}: `), nodes.map((node) => node.name).join(", ")));
  const dataProblems = (view.data_problems ?? []).map((problem) => createElement("p", {}, createText(problem.class, `${problem.summary}: `), problem.details));
  replaceContent("summary",
    alerts.length ? createText("bad", alerts.join(" · ")) : createText("good", `all ${view.nodes.length} nodes are healthy`),
    ` · ${formatCount(view.range_count)} ranges · ${formatCount(points.at(-1)?.statements_per_second ?? 0)} statements/s`,
    view.binlog?.state === "recording" ? ` · binlog lag ${view.binlog.lag_seconds.toFixed(1)} s` : view.binlog ? ` · binlog ${view.binlog.state}` : "", ` · ${view.version}`);
  document.getElementById("problems").parentElement.hidden = problems.length + nodeProblems.length + dataProblems.length === 0;
  replaceContent("problems", dataProblems, nodeProblems, problems.map((problem) => createElement("p", {},
    createText(problem.is_unavailable ? "bad" : "warning", `${formatCount(problem.range_count)} ${problem.is_unavailable ? "unavailable" : "under-replicated"} ranges: `),
    `${problem.cause}. `, createText("muted", problem.remedy && `Remedy: ${problem.remedy}`))));
  renderJobs(view.jobs ?? []);
  livePoints = points;
  renderNodes(view.nodes, view.error !== "");
  replaceContent("events", createTable(["Time", "Kind", "Details"],
    (view.events ?? []).reverse().map((event) => [formatDateTime(event.time), event.kind, createText(event.is_problem ? "bad" : "", event.message)])));
}

async function fetchJSON(path) {
  // A relative URL would inherit any password in the page's URL, which fetch rejects.
  const response = await fetch(`${location.origin}${location.pathname}${path}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`HTTP status ${response.status}`, { cause: response.status });
  return response.json();
}

async function refreshPage() {
  let message;
  try {
    const view = await fetchJSON("api/view");
    if (view.nodes) renderView(view);
    message = view.error && `${view.error}\nOnly the charts are up to date.`;
  } catch (error) {
    message = `This gateway does not answer (${error.message}).\nThe figures below are out of date.`;
    replaceContent("summary", createText("bad", "the state of the cluster is unknown"));
  }
  document.getElementById("error").hidden = !message;
  replaceContent("error", message);
  await renderSelectedJob();
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

addEventListener("hashchange", renderSelectedJob);
refreshPage();
