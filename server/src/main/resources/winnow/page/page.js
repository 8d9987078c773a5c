// The status page: polls the gateway that served it, and explains objects.

import * as api from "./api.js";
import { charts, GAP_MS } from "./charts.js";
import { byId, bytes, count, element, time, update } from "./text.js";

const POLL_MS = 1000;
const EXPLAIN_AGAIN_MS = 2000;
const MOST_SAMPLES = 1800;

/** @type {import("./charts.js").Sample[]} */
const samples = [];
/** What each node last reported. A new leader has heard nothing from one that is down. */
const usedBytes = /** @type {Map<string, number>} */ (new Map());
let newestQuestion = 0;

const token = () => sessionStorage.getItem("token");

/** @param {string} id */
const input = (id) => /** @type {HTMLInputElement} */ (byId(id));

/** @param {unknown} error */
const reason = (error) => (error instanceof Error ? error.message : String(error));

async function poll() {
  const given = token();
  const silence = setTimeout(showOld, GAP_MS, "The gateway has not answered yet.");
  try {
    const status = given === null ? null : await api.status(given);
    if (status && given === token()) show(status);
  } catch (error) {
    if (!(error instanceof api.WrongToken)) {
      showOld(reason(error));
    } else if (given === token()) {
      sessionStorage.removeItem("token");
      byId("sign-in-error").textContent = error.message;
      forget();
    }
  }
  clearTimeout(silence);
  byId("sign-in").hidden = token() !== null;
  byId("cluster").hidden = token() === null;
  setTimeout(poll, POLL_MS);
}

/** @param {string} why */
function showOld(why) {
  showVerdict("broken", "No status: the figures below are old.", [why]);
  byId("charts").replaceChildren(...charts(samples, false));
}

/** The next token may be another database's. */
function forget() {
  samples.length = 0;
  usedBytes.clear();
  newestQuestion++;
  showExplanation({ fate: "", summary: "", path: [] });
  ["facts", "charts", "nodes", "detaches", "sweeps", "holds"].forEach((id) => update(id));
  showVerdict("at-risk", "No status yet.", []);
}

/** @param {api.Status} status */
function show({ nodes, ...status }) {
  const mood = !status.promiseKept ? "broken" : status.summary.includes("at risk") ? "at-risk" : "";
  showVerdict(mood, status.summary, status.blockers);
  byId("facts").textContent =
    `grace window ${time(status.graceMs)} · ${status.partitions} partitions · ` +
    `${count(status.commits)} commits`;

  for (const { name, counters } of nodes) {
    if ("disk_used_bytes" in counters) usedBytes.set(name, Number(counters.disk_used_bytes));
  }
  const diskBytes = nodes.reduce((sum, node) => sum + (usedBytes.get(node.name) ?? 0), 0);
  const silentNodes = nodes.filter((node) => !node.up || !usedBytes.has(node.name)).length;
  samples.push({ at: performance.now(), status, diskBytes, silentNodes });
  samples.splice(0, samples.length - MOST_SAMPLES);
  byId("charts").replaceChildren(...charts(samples, true));

  const troubledFirst = [...nodes].sort((a, b) => Number(isWell(a)) - Number(isWell(b)));
  const nodeColumns = ["node", "address", "state", "copies", "used", "free", "version"];
  fill("nodes", nodeColumns, troubledFirst, (node) => [
    node.name,
    node.address,
    nodeState(node, status.leader),
    node.copies ? `${node.serving} of ${node.copies}` : "",
    usedBytes.has(node.name) ? bytes(usedBytes.get(node.name) ?? 0) : "not known",
    node.up ? bytes(node.freeBytes) : "not known",
    node.version,
  ]);
  fill("detaches", ["commit", "top", "objects", "state"], status.detaches, (detach) => [
    detach.foundByRebuild ? "not known" : detach.commit,
    detach.top,
    count(detach.objects) + (detach.counted ? "" : " so far"),
    detachState(detach, status.pauseReason !== "" || status.holds.length > 0),
  ]);
  fill("sweeps", ["sweep", "objects", "due for", "state"], status.sweeps, (sweep) => [
    sweep.id,
    count(sweep.objects),
    sweep.awaitsApproval || Number(sweep.dueInMs) > 0 ? "" : time(sweep.ageMs),
    sweepState(sweep),
  ]);
  fill("holds", ["name", "keeps from TID", "expires in"], status.holds, (hold) => [
    hold.name,
    hold.floor,
    time(hold.remainingMs),
  ]);
}

/** @param {api.Detach} detach @param {boolean} suspended whether there is a pause or a hold */
function detachState(detach, suspended) {
  if (!detach.counted) return "being counted";
  if (detach.awaitsApproval) return "awaits approval";
  if (Number(detach.dueInMs) > 0) return `its window ends in ${time(detach.dueInMs)}`;
  return suspended ? "its window is over; a pause or hold stands" : "its window is over";
}

/** @param {api.Sweep} sweep */
function sweepState(sweep) {
  if (sweep.awaitsApproval) return "awaits approval";
  if (Number(sweep.dueInMs) > 0) return `prepared; its window ends in ${time(sweep.dueInMs)}`;
  return sweep.sealed ? "sealed" : "condemning";
}

/** @param {string} mood @param {string} summary @param {string[]} details */
function showVerdict(mood, summary, details) {
  byId("verdict").className = `card ${mood}`;
  update("summary", summary);
  update("blockers", ...details.map((detail) => element("li", "", detail)));
}

/** @param {api.ClusterNode} node */
const isWell = (node) => node.up && !node.draining && node.serving === node.copies;

/** @param {api.ClusterNode} node @param {string} leader */
function nodeState(node, leader) {
  if (!node.up) return element("strong", "bad", "down");
  if (node.draining) return "draining";
  if (node.serving < node.copies) return "catching up";
  return node.name === leader ? "leader" : "up";
}

/**
 * @template T
 * @param {string} table @param {string[]} headings @param {T[]} items
 * @param {(item: T) => (Node | string)[]} cells
 */
function fill(table, headings, items, cells) {
  /** @param {string} tag @param {(Node | string)[]} row */
  const line = (tag, row) => element("tr", "", ...row.map((cell) => element(tag, "", cell)));
  update(
    table,
    line("th", items.length ? headings : ["none"]),
    ...items.map((item) => line("td", cells(item))),
  );
}

/** @param {string} id */
function explain(id) {
  input("object").value = id;
  showExplanation({ fate: "", summary: "Looking…", path: [] });
  keepExplaining(id, ++newestQuestion);
}

/**
 * An answer goes out of date, so it is asked for again and again.
 * @param {string} id @param {number} question
 */
async function keepExplaining(id, question) {
  if (question !== newestQuestion) return;
  const answer = await api
    .explain(token() ?? "", id)
    .catch((error) => ({ fate: "", summary: reason(error), path: [] }));
  if (question !== newestQuestion) return;

  showExplanation(answer);
  setTimeout(keepExplaining, EXPLAIN_AGAIN_MS, id, question);
}

/** @param {api.Explanation} answer */
function showExplanation({ fate, summary, path, omittedSteps, cutOff, formerParent }) {
  const known = cutOff !== undefined && formerParent !== undefined;
  // Apart, because the summary's ages change while the command is being copied.
  update("story", summary);
  update("undo", known ? ` To keep it: winnow relink ${cutOff} --under ${formerParent}` : "");

  const steps = path.map(step);
  if (Number(omittedSteps ?? 0) > 0) {
    steps.unshift(...(known ? [step(cutOff)] : []), element("li", "", "…"));
  }
  if (known) steps.unshift(step(formerParent));
  const look = known ? "detached cut" : fate === "REACHABLE" ? "" : "detached";
  const drawn = `${look} ${steps.map((each) => each.textContent).join()}`;
  // Drawing the same path again would take the focus from its buttons.
  if (byId("path").dataset.drawn !== drawn) {
    byId("path").dataset.drawn = drawn;
    byId("path").className = look;
    byId("path").replaceChildren(...steps);
  }
}

/** @param {string} id */
function step(id) {
  const button = element("button", "", id === "0" ? "root" : id);
  button.addEventListener("click", () => explain(id));
  return element("li", "", button);
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", input("token").value.trim());
  input("token").value = "";
  byId("sign-in-error").textContent = "";
  forget();
});
byId("explain").addEventListener("submit", (event) => {
  event.preventDefault();
  explain(input("object").value.trim());
});
poll();
