// Line charts of the statuses that this tab has seen.

import { bytes, count, element, time } from "./text.js";

/**
 * @typedef {{at: number, status: Omit<import("./api.js").Status, "nodes">, diskBytes: number, silentNodes: number}} Sample
 * @typedef {(now: Sample, before: Sample) => number} Series
 * @typedef {{title: string, format: (value: number) => string, series: Record<string, Series>, isRate?: boolean, note?: (now: Sample) => string}} Chart
 */

const WIDTH = 380;
const HEIGHT = 104;
const LEFT = 62;
const TOP = 6;
const BOTTOM = HEIGHT - 16;

/** Nothing is known of the time between two statuses that are further apart. */
export const GAP_MS = 3000;

/** @param {"commits" | "objectsReclaimed"} field @returns {Series} */
const rate = (field) => (now, before) =>
  (Math.max(0, Number(now.status[field]) - Number(before.status[field])) * 1000) /
  (now.at - before.at);

/** @param {keyof Sample["status"]} field @returns {Series} */
const level = (field) => (now) => Number(now.status[field]);

/** @type {Chart[]} */
const CHARTS = [
  { title: "Commits a second", format: count, series: { now: rate("commits") }, isRate: true },
  {
    title: "Lag",
    format: time,
    series: {
      analysis: level("analysisLagMs"),
      reclaim: level("reclaimLagMs"),
      purge: level("purgeLagMs"),
      erasure: level("erasureLagMs"),
    },
  },
  {
    title: "Disk use, all nodes",
    format: bytes,
    series: { now: (now) => now.diskBytes },
    note: (now) => (now.silentNodes ? `; uncertain, as ${now.silentNodes} of them do not report` : ""),
  },
  {
    title: "Objects reclaimed a second",
    format: count,
    series: { now: rate("objectsReclaimed") },
    isRate: true,
  },
  { title: "Objects reclaimed", format: count, series: { "in all": level("objectsReclaimed") } },
  { title: "Bytes reclaimed", format: bytes, series: { "in all": level("bytesReclaimed") } },
];

/** @param {Sample[]} samples oldest first @param {boolean} current whether the last one is @returns {HTMLElement[]} */
export function charts(samples, current) {
  return samples.length ? CHARTS.map((chart) => draw(chart, samples, current)) : [];
}

/** @param {Chart} chart @param {Sample[]} samples @param {boolean} current */
function draw(chart, samples, current) {
  const shown = samples.slice(1);
  const lines = Object.entries(chart.series).map(([name, series]) => ({
    name,
    values: shown.map((sample, i) => series(sample, samples[i])),
  }));
  const highest = Math.max(1, ...lines.flatMap((line) => line.values));
  const end = samples[samples.length - 1].at;
  const span = Math.max(1000, end - (shown[0]?.at ?? end));

  const plot = shape("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img" });
  plot.ariaLabel = chart.title;
  plot.append(
    shape("line", { x1: LEFT, x2: WIDTH, y1: TOP, y2: TOP }),
    shape("line", { x1: LEFT, x2: WIDTH, y1: BOTTOM, y2: BOTTOM }),
    label(chart.format(highest), LEFT - 5, TOP + 4, "end"),
    label("0", LEFT - 5, BOTTOM + 3, "end"),
    label(`${time(Math.round(span / 1000) * 1000)} ${current ? "ago" : "before"}`, LEFT, HEIGHT - 2, "start"),
    label(current ? "now" : "last status", WIDTH, HEIGHT - 2, "end"),
  );
  const legend = element("div", "legend");
  lines.forEach(({ name, values }, index) => {
    /** @type {number[][][]} */
    const runs = [[]];
    values.forEach((value, i) => {
      if (shown[i].at - samples[i].at > GAP_MS) {
        if (runs[runs.length - 1].length > 1) runs.push([]);
        else runs[runs.length - 1] = [];
      } else {
        runs[runs.length - 1].push([
          WIDTH - ((end - shown[i].at) / span) * (WIDTH - LEFT),
          BOTTOM - (value / highest) * (BOTTOM - TOP),
        ]);
      }
    });
    plot.append(
      ...runs.map((run) => shape("polyline", { class: `series-${index}`, points: run.join(" ") })),
    );
    const last = values.length - 1;
    // A rate across a gap is the outage's average, and not the present one.
    const known = last >= 0 && !(chart.isRate && shown[last].at - samples[last].at > GAP_MS);
    const figure = known ? chart.format(values[last]) + (chart.note?.(shown[last]) ?? "") : "…";
    const latest = current ? figure : "not known";
    legend.append(element("span", `series-${index}`, `${name} ${latest}`));
  });
  return element("div", "card chart", element("h2", "", chart.title), legend, plot);
}

/** @param {string} text @param {number} x @param {number} y @param {string} anchor */
function label(text, x, y, anchor) {
  const made = shape("text", { x, y, "text-anchor": anchor });
  made.append(text);
  return made;
}

/** @param {string} tag @param {Record<string, string | number>} attributes */
function shape(tag, attributes) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, String(value)));
  return made;
}
