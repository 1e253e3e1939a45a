// Renders the statement statistics and the index advice, with the functions of dashboard.js.
"use strict";

const STATEMENTS_REFRESH_INTERVAL_MS = 5000;

const createCode = (text) => createElement("code", {}, text);
const createWarnings = (warnings) => warnings.map((warning) => createElement("p", { class: "warning" }, warning));
const formatMilliseconds = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 3 }).format;
const formatMean = (shape, field) => formatCompact(shape[field] / shape.execution_count);

function formatBytes(bytes) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), 4);
  return `${formatCount(bytes / 1024 ** exponent)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

function createShapes(list) {
  return [...createWarnings(list.warnings), createTable(
    ["Total time", "Executions", "p50 ms", "p99 ms", "Rows examined", "Rows returned", "Errors", "Indexes", `Statement, since ${formatDateTime(list.observed_since)}`],
    list.shapes.map((shape) => [
      formatSeconds(shape.total_latency_ms / 1000), formatCount(shape.execution_count), formatMilliseconds(shape.p50_latency_ms), formatMilliseconds(shape.p99_latency_ms),
      formatMean(shape, "rows_examined"), formatMean(shape, "rows_returned"),
      Object.entries(shape.errors_by_code).map(([code, count]) => `${formatCount(count)} × ${code}`).join(", "), shape.indexes_used.join(", "), createCode(shape.digest_text),
    ]))];
}

function createAdvice(advice) {
  const proposals = advice.proposals.map(({ build, ...proposal }) => [
    formatCompact(proposal.rows_saved), build ? formatSeconds(build.duration_seconds) : "unknown", build ? formatBytes(build.index_bytes) : "unknown",
    formatCompact(proposal.entry_writes_per_second),
    createElement("div", {}, createCode(proposal.statement), build?.has_enough_space === false ? createText("bad", " The stores lack the space.") : null,
      createElement("p", { class: "muted" }, "for ", createCode(proposal.statements[0].digest_text))),
  ]);
  const removals = [
    ...advice.redundant_indexes.map((index) => ["redundant", index, `${index.replaced_by} begins with the same parts`]),
    ...advice.unused_indexes.map((index) => ["unused", index, `no read since ${formatDateTime(index.unused_since)}${index.is_tentative ? "; drop it only if that period covers all of your statements" : ""}`]),
  ].map(([reason, index, evidence]) => [reason, createElement("div", {},
    createCode(index.is_tentative ? `-- ${index.statement}` : index.statement), createText("muted", ` ${evidence}`))]);
  return [
    ...createWarnings(advice.warnings),
    proposals.length ? createTable(["Rows saved", "Build time", "Size per replica", "Entry writes/s", "Index to create"], proposals) :
      createElement("p", { class: "muted" }, `No index is missing for the ${formatCount(advice.execution_count)} statements since ${formatDateTime(advice.observed_since)}.`),
    ...removals.length ? [createTable(["Reason", "Index to drop"], removals)] : [],
  ];
}

function createEffects(list) {
  const measures = [
    (shape) => formatCount(shape.execution_count), (shape) => formatMean(shape, "rows_examined"),
    (shape) => formatMilliseconds(shape.p50_latency_ms), (shape) => formatMilliseconds(shape.p99_latency_ms),
  ];
  const rows = list.shapes.map(({ before, after }) => [
    ...measures.map((formatMeasure) => `${before ? formatMeasure(before) : "–"} → ${formatMeasure(after)}`), createCode(after.digest_text),
  ]);
  return [...createWarnings(list.warnings), rows.length ? createTable(["Executions", "Rows examined", "p50 ms", "p99 ms", "Statement"], rows) :
    createText("muted", `No statement has read this index since ${formatDateTime(list.observed_since)}.`)];
}

// renderSection hides the section of id if there is no path or no response. It drops the response to an outdated path.
async function renderSection(id, getPath, createContent) {
  const path = getPath();
  let content;
  try {
    const response = path && await fetchJSON(path);
    content = response && createContent(response);
  } catch (error) {
    content = createText("bad", `Failed to load (${error.message}).`);
  }
  if (path !== getPath()) return;
  document.getElementById(id).parentElement.hidden = !content;
  replaceContent(id, content ?? []);
}

const renderBuildEffects = () => renderSection("build-effects", () => getSelectedJobID() && `api/builds/${getSelectedJobID()}/statements`, createEffects);

async function repeatRendering(renderContent) {
  await renderContent();
  setTimeout(repeatRendering, STATEMENTS_REFRESH_INTERVAL_MS, renderContent);
}

addEventListener("hashchange", renderBuildEffects);
repeatRendering(renderBuildEffects);
repeatRendering(() => renderSection("shapes", () => "api/statements", createShapes));
repeatRendering(() => renderSection("advice", () => "api/advice", createAdvice));
