// The status page: polls the gateway that served it, and explains objects.

import * as api from "./api.js";
import { charts } from "./charts.js";
import { byId, bytes, count, element, time } from "./text.js";

const POLL_MS = 1000;
const EXPLAIN_AGAIN_MS = 2000;
const MOST_SAMPLES = 1800;

/** @type {import("./charts.js").Sample[]} */
const samples = [];
let newestQuestion = 0;

const token = () => sessionStorage.getItem("token");

/** @param {string} id */
const input = (id) => /** @type {HTMLInputElement} */ (byId(id));

/** @param {unknown} error */
const reason = (error) => (error instanceof Error ? error.message : String(error));

async function poll() {
  const given = token();
  try {
    if (given) show(await api.status(given));
  } catch (error) {
    if (error instanceof api.WrongToken) {
      sessionStorage.removeItem("token");
      byId("sign-in-error").textContent = error.message;
    } else {
      showVerdict("broken", "No status: the figures below are old.", [reason(error)]);
    }
  }
  byId("sign-in").hidden = token() !== null;
  byId("cluster").hidden = token() === null;
  setTimeout(poll, POLL_MS);
}

/** @param {api.Status} status */
function show({ nodes, ...status }) {
  const mood = !status.promiseKept ? "broken" : status.blockers.length ? "at-risk" : "";
  showVerdict(mood, status.summary, status.blockers);
  byId("facts").textContent =
    `grace window ${time(status.graceMs)} · ${status.partitions} partitions · ` +
    `${count(status.commits)} commits`;

  const diskBytes = nodes.reduce((sum, node) => sum + usedBytes(node), 0);
  samples.push({ at: performance.now(), status, diskBytes });
  samples.splice(0, samples.length - MOST_SAMPLES);
  byId("charts").replaceChildren(...charts(samples));

  const troubledFirst = [...nodes].sort((a, b) => Number(isWell(a)) - Number(isWell(b)));
  fill("nodes", ["node", "address", "state", "copies", "used", "free"], troubledFirst, (node) => [
    node.name,
    node.address,
    nodeState(node, status.leader),
    node.copies ? `${node.serving} of ${node.copies}` : "",
    bytes(usedBytes(node)),
    bytes(node.freeBytes),
  ]);
  fill("sweeps", ["sweep", "objects", "due for", "state"], status.sweeps, (sweep) => [
    sweep.id,
    count(sweep.objects),
    time(sweep.ageMs),
    Number(sweep.dueInMs) > 0
      ? `detached at object ${sweep.top}; goes in ${time(sweep.dueInMs)}`
      : sweep.awaitsApproval ? "awaits approval" : sweep.sealed ? "sealed" : "condemning",
  ]);
  fill("holds", ["name", "keeps from TID", "expires in"], status.holds, (hold) => [
    hold.name,
    hold.floor,
    time(hold.remainingMs),
  ]);
}

/** @param {string} mood @param {string} summary @param {string[]} details */
function showVerdict(mood, summary, details) {
  byId("verdict").className = `card ${mood}`;
  byId("summary").textContent = summary;
  byId("blockers").replaceChildren(...details.map((detail) => element("li", "", detail)));
}

/** @param {api.ClusterNode} node */
const usedBytes = (node) => Number(node.counters.disk_used_bytes ?? 0);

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
  byId(table).replaceChildren(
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
 * An answer goes out of date, so it is asked for again until the object is gone.
 * @param {string} id @param {number} question
 */
async function keepExplaining(id, question) {
  if (question !== newestQuestion) return;
  const answer = await api
    .explain(token() ?? "", id)
    .catch((error) => ({ fate: "", summary: reason(error), path: [] }));
  if (question !== newestQuestion) return;

  showExplanation(answer);
  if (answer.fate !== "RECLAIMED") setTimeout(keepExplaining, EXPLAIN_AGAIN_MS, id, question);
}

/** @param {api.Explanation} answer */
function showExplanation({ fate, summary, path, omittedSteps, cutOff, formerParent }) {
  const known = cutOff !== undefined && formerParent !== undefined;
  const undo = known ? ` To keep it: winnow relink ${cutOff} --under ${formerParent}` : "";
  byId("explanation").textContent = summary + undo;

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
});
byId("explain").addEventListener("submit", (event) => {
  event.preventDefault();
  explain(input("object").value.trim());
});
poll();
