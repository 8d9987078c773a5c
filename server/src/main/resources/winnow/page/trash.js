// The trash: what each commit detached and is not yet reclaimed.

import * as api from "./api.js";
import { objectButton } from "./explain.js";
import { age, button, byId, bytes, count, element, fill, input, objects, onPress, reason, signature, time, timeOfDay, update } from "./text.js";

/**
 * What is left of one commit's orphans. If the commit is not `known`, a rebuild's TID stands for it.
 * @typedef {{commit: string, known: boolean, keptBy: string, top: string, tops: number, objects: number, bytes: number | null, dueInMs: number,
 *   counted: boolean, bytesCounted: boolean, awaitsApproval: boolean, author: string, note: string, parents: string[]}} Row
 */

const COMMITS_A_PAGE = 10;
/** Bounds the work of adding up a period's totals. An order by bytes and a search may take all that they need. */
const MOST_EXAMINED = 50_000;
/** A preview asks every partition, so the page rests between two, and longer after a slow one. */
const LEAST_REST_MS = 2000;
const MOST_REST_MS = 15_000;
const REST_FACTOR = 10;
const OLD_MS = 10_000;

/** @type {Omit<api.Status, "nodes"> | undefined} */
let status;
let view = newView([]);
/** As it was last submitted. @type {api.Search} */
let search = {};
/** When this page undid each commit. An older preview still lists it. @type {Map<string, number>} */
const undoneAt = new Map();

/**
 * An answer goes to the view that asked for it, so a late one changes nothing that is shown.
 * @param {string[]} pages the `nextPage` of each page before this one
 */
function newView(pages) {
  const preview = /** @type {api.Preview | undefined} */ (undefined);
  return { pages, preview, at: 0, graceMs: 0, askAt: 0, problem: "", forbidden: false };
}

export function forgetTrash() {
  status = undefined;
  input("period").value = "0";
  input("sort").value = "objects";
  ["by", "from", "holding"].forEach((id) => (input(id).value = ""));
  search = {};
  undoneAt.clear();
  view = newView([]);
  ["trash", "trash-total", "trash-note", "trash-pages"].forEach((id) => update(id));
}

/** @param {Omit<api.Status, "nodes">} newest */
export function showTrash(newest) {
  status = newest;
  turnTo(view);
}

export const refreshTrash = () => turnTo({ ...view, askAt: 0 });

/** @param {string} commit */
export const noteUndone = (commit) => undoneAt.set(commit, Date.now());

/** @param {string} commit */
export const forgetUndone = (commit) => undoneAt.delete(commit);

/** @param {string} commit */
export const rowOf = (commit) => rows().find((row) => row.commit === commit);

/** @param {ReturnType<typeof newView>} next */
async function turnTo(next) {
  view = next;
  draw();
  const began = performance.now();
  if (!status || next.forbidden || document.hidden || began < next.askAt) return;

  next.askAt = Infinity;
  try {
    const lastMs = input("period").value;
    const sort = input("sort").value;
    const period = lastMs === "0" ? {} : { lastMs, candidates: sort === "bytes" || isSearch() ? 0 : MOST_EXAMINED };
    const asOf = { at: Date.now(), graceMs: Number(status.graceMs) };
    next.preview = await api.preview({ commits: COMMITS_A_PAGE, page: next.pages.at(-1), sort, ...period, ...search });
    Object.assign(next, asOf, { problem: "" });
    if (next === view && next.pages.length && !next.preview.subtrees.length) turnBack();
  } catch (error) {
    next.forbidden = api.is(error, "FORBIDDEN");
    next.problem = reason(error);
  }
  const now = performance.now();
  next.askAt = now + Math.min(MOST_REST_MS, Math.max(LEAST_REST_MS, REST_FACTOR * (now - began)));
  draw();
}

function turnBack() {
  turnTo(newView(view.pages.slice(0, -1)));
}

const isSearch = () => Object.values(search).some(Boolean);

const rows = () => listedRows().filter((row) => !isUndone(row));

/** @param {Row} row */
const isUndone = ({ commit }) => (undoneAt.get(commit) ?? -1) > view.at;

/** Without a preview, the status still has the large detaches. @returns {Row[]} */
function listedRows() {
  if (view.preview) {
    // Windows run on, and may be shortened, while no new preview comes. A due time is never too late.
    const spentMs = Date.now() - view.at + Math.max(0, view.graceMs - Number(status?.graceMs));
    return byCommit(view.preview.subtrees)
      .map((row) => ({ ...row, dueInMs: Math.max(0, row.dueInMs - spentMs) }))
      .sort((a, b) => rank(b) - rank(a) || Number(b.commit) - Number(a.commit));
  }
  return (status && view.problem && !isSearch() ? status.detaches : []).map((detach) => ({
    ...detach,
    known: !detach.foundByRebuild,
    keptBy: "0",
    author: "",
    note: "",
    parents: [],
    tops: 1,
    objects: Number(detach.objects),
    bytes: null,
    bytesCounted: false,
    dueInMs: Number(detach.dueInMs),
  }));
}

/** @param {Row} row */
function rank({ objects, bytes, counted }) {
  const sort = input("sort").value;
  if (sort === "bytes") return counted ? (bytes ?? 0) : Number.MAX_VALUE;
  return sort === "time" ? 0 : objects;
}

/** @param {api.Subtree[]} subtrees the largest of each commit first @returns {Row[]} */
export function byCommit(subtrees) {
  return [...Map.groupBy(subtrees, (subtree) => subtree.mark)]
    .map(([commit, parts]) => ({
      commit,
      known: parts[0].detachedBy !== "0",
      keptBy: parts.every((part) => part.keptBySweep !== "0") ? parts[0].keptBySweep : "0",
      top: parts[0].top,
      author: parts[0].author,
      note: parts[0].note,
      parents: [...new Set(parts.flatMap((part) => part.droppedBy ?? []))],
      tops: total(parts, "tops"),
      objects: total(parts, "objects"),
      bytes: total(parts, "bytes"),
      dueInMs: Math.min(...parts.map((part) => Number(part.dueInMs))),
      counted: parts.every((part) => part.counted),
      bytesCounted: parts.every((part) => part.bytesCounted),
      awaitsApproval: parts.every((part) => part.awaitsApproval),
    }));
}

/** @param {api.Subtree[]} subtrees @param {"tops" | "objects" | "bytes"} field */
export const total = (subtrees, field) => subtrees.reduce((sum, subtree) => sum + Number(subtree[field]), 0);

function draw() {
  if (!status) return;
  const { preview, pages } = view;
  const waits = preview && Number(preview.totalObjects) > 0;
  const totals = waits ? `${objects(preview.totalObjects)}, ${bytes(preview.totalBytes)}` : "";
  update("trash-total", totals && `${isSearch() ? "Found" : "Detached and not yet reclaimed"}: ${totals}.`);
  update("trash-note", note());
  const nothing = isSearch() ? "Nothing in the trash matches." : "Nothing here waits to be reclaimed.";
  const none = preview?.complete && !waits ? nothing : preview || view.problem ? "" : "Looking…";
  fill("trash", ["objects", "bytes", "detached", "due", "top", "from", "commit", "by", ""], rows(), cells, none);
  update(
    "trash-pages",
    pages.length ? button("Previous page", "previous", "") : "",
    preview?.nextPage ? button("Next page", "next", "") : "",
  );
}

function note() {
  const { preview, problem, forbidden, at } = view;
  if (!preview && isSearch()) return problem && `The trash cannot be searched: ${problem}`;
  if (!preview) {
    const why = forbidden ? "The operator's token shows them all." : `The others cannot be listed: ${problem}`;
    return problem && `Only detaches of 1,000 objects or more show here. ${why}`;
  }
  const notes = preview.complete ? [] : ["Not everything is counted yet, so a detach may be missing." + (isSearch() || input("sort").value === "bytes" ? " A shorter period may help." : "")];
  if (problem || Date.now() - at > OLD_MS) notes.push(`This list is ${age(at)} old. ${problem}`);
  if (listedRows().some(isUndone)) notes.push("The total still counts what you have undone since.");
  return notes.join(" ");
}

/** @param {Row} row */
function cells(row) {
  const { known } = row;
  const actions = [known ? button("Undo…", "undo", row.commit) : button("Link again…", "link-row", row.commit)];
  if (row.awaitsApproval) actions.unshift(button("Approve…", "approve", row.commit));
  return [
    element("strong", "", count(row.objects), row.counted ? "" : " so far"),
    row.bytes === null ? "not known" : bytes(row.bytes) + (row.bytesCounted ? "" : " so far"),
    known ? timeOfDay(row.commit) : "not known",
    due(row),
    row.top === "0" ? "" : firstOf(row.top, row.tops),
    row.parents.length ? firstOf(row.parents[0], row.parents.length) : "",
    known ? row.commit : "not known",
    row.author || row.note ? signature(row.author, row.note) : "",
    element("div", "buttons", ...actions),
  ];
}

/** @param {string} id @param {number} all */
const firstOf = (id, all) => element("span", "", objectButton(id), all > 1 ? ` and ${count(all - 1)} more` : "");

/** @param {Row} row */
function due(row) {
  if (row.awaitsApproval) return element("strong", "warn", "awaits approval");
  if (row.keptBy !== "0") return element("span", "warn", `with sweep ${row.keptBy}`);
  const paused = Boolean(status?.pauses.length);
  const roundedDown = row.dueInMs - (row.dueInMs % (row.dueInMs < 120_000 ? 1000 : 60_000));
  if (row.dueInMs > 0) return `in ${time(roundedDown || row.dueInMs)}${paused ? ", if resumed" : ""}`;
  if (paused) return element("span", "warn", "on resume");
  // The status's times, unlike a preview's, leave holds out.
  return !view.preview && status?.holds.length ? "now, unless held" : "now";
}

onPress("previous", turnBack);
onPress("next", () => view.preview && turnTo(newView([...view.pages, view.preview.nextPage])));
["period", "sort"].forEach((id) => byId(id).addEventListener("change", () => turnTo(newView([]))));
byId("search").addEventListener("submit", (event) => {
  event.preventDefault();
  const [author, parent, id] = ["by", "from", "holding"].map((field) => input(field).value.trim() || undefined);
  search = { author, parent, id };
  turnTo(newView([]));
});
byId("search").addEventListener("reset", () => {
  search = {};
  turnTo(newView([]));
});
// The list's age also grows while no status comes.
setInterval(draw, 1000);
