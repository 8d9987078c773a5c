// The status page: signs in, polls the gateway that served it, and shows the status.

import { pause, undo } from "./actions.js";
import * as api from "./api.js";
import { charts, GAP_MS } from "./charts.js";
import { forgetDialogs } from "./dialog.js";
import { adviseFor, forgetExplanation } from "./explain.js";
import { linkObject, linkRow } from "./relink.js";
import { approve, pauseText, resume } from "./reclaiming.js";
import { age, button, byId, bytes, count, element, fill, input, onPress, reason, time, update, warning } from "./text.js";
import { forgetTrash, rowOf, showTrash } from "./trash.js";

const POLL_MS = 1000;
const MOST_SAMPLES = 1800;
/** More would push the trash off the screen. */
const BLOCKERS_SHOWN = 4;
/** A wrong token is refused sooner than this, so it never sees the page. */
const BLANK_MS = 300;

/** @type {import("./charts.js").Sample[]} */
const samples = [];
/** What each node last reported. A new leader has heard nothing from one that is down. */
const usedBytes = /** @type {Map<string, number>} */ (new Map());
let lastStatusAt = 0;
let blockers = /** @type {string[]} */ ([]);
let showsAllBlockers = false;
/** Why there is no current status. Empty if there is one. */
let outage = "";
/** The token whose rights are known, or being asked for. @type {string | null} */
let askedAbout = null;

async function poll() {
  const given = api.token();
  const silence = setTimeout(showOld, GAP_MS, "The gateway has not answered yet.");
  const blank = setTimeout(() => showSignedIn(api.token() !== null), BLANK_MS);
  try {
    const status = given === null ? null : await api.status();
    if (status && given === api.token()) show(status);
  } catch (error) {
    if (given === api.token()) {
      if (api.is(error, "UNAUTHENTICATED")) useToken(null, reason(error));
      else showOld(reason(error));
    }
  }
  clearTimeout(silence);
  clearTimeout(blank);
  showSignedIn(api.token() !== null);
  setTimeout(poll, POLL_MS);
}

/** @param {boolean} signedIn */
function showSignedIn(signedIn) {
  byId("sign-in").hidden = signedIn;
  byId("cluster").hidden = byId("sign-out").hidden = !signedIn;
}

/** @param {string} why */
function showOld(why) {
  outage = why;
  const summary = samples.length ? `No status: the figures below are ${age(lastStatusAt)} old.` : "No status yet.";
  showVerdict("broken", summary, [why]);
  byId("charts").replaceChildren(...charts(samples, false));
}

/**
 * Forgets all that the last token showed, since the next may be another database's.
 * @param {string | null} token
 */
function useToken(token, complaint = "") {
  if (token === null) {
    sessionStorage.removeItem("token");
    showSignedIn(false);
  } else {
    sessionStorage.setItem("token", token);
  }
  input("token").value = "";
  update("sign-in-error", complaint);
  samples.length = 0;
  usedBytes.clear();
  outage = "";
  askedAbout = null;
  byId("cluster").classList.remove("may-act");
  forgetDialogs();
  forgetTrash();
  forgetExplanation();
  ["facts", "bodies", "survives", "charts", "nodes", "pauses", "sweeps", "holds"].forEach((id) => update(id));
  showVerdict("at-risk", "No status yet.", []);
}

/** @param {api.Status} status */
function show({ nodes, ...status }) {
  outage = "";
  lastStatusAt = Date.now();
  showButtonsIfAllowed();
  adviseFor(status);
  showTrash(status);
  update("pauses", ...status.pauses.map((each) => element("li", "", pauseText(each), button("Resume…", "resume", each.id))));
  const mood = !status.promiseKept ? "broken" : status.summary.includes("at risk") ? "at-risk" : "";
  showVerdict(mood, status.summary, status.blockers);
  byId("facts").textContent =
    `grace window ${time(status.graceMs)} · ${status.partitions}\u00a0partitions · ` +
    `${count(status.commits)}\u00a0commits`;
  const { bodies } = status;
  update("bodies", bodies ? `Bodies: ${bytes(bodies.live)} live, ${bytes(bodies.trash)} in the trash, ${bytes(bodies.oldVersions)} in old versions.` : "");
  update("survives", survives(status));

  for (const { name, counters } of nodes) {
    if ("disk_used_bytes" in counters) usedBytes.set(name, Number(counters.disk_used_bytes));
  }
  const diskBytes = nodes.reduce((sum, node) => sum + (usedBytes.get(node.name) ?? 0), 0);
  const silentNodes = nodes.filter((node) => !node.up || !usedBytes.has(node.name)).length;
  samples.push({ at: performance.now(), status, diskBytes, silentNodes });
  samples.splice(0, samples.length - MOST_SAMPLES);
  byId("charts").replaceChildren(...charts(samples, true));

  const troubledFirst = [...nodes].sort((a, b) => Number(isWell(a)) - Number(isWell(b)));
  const nodeColumns = ["node", "role", "rack", "address", "state", "copies", "used", "free", "capacity", "version"];
  fill("nodes", nodeColumns, troubledFirst, (node) => [
    node.name,
    node.role,
    element("bdi", "words", node.rack),
    node.address,
    nodeState(node, status.leader),
    node.copies ? `${node.serving} of ${node.copies}` : "",
    usedBytes.has(node.name) ? bytes(usedBytes.get(node.name) ?? 0) : "not known",
    node.up ? bytes(node.freeBytes) : "not known",
    node.up && Number(node.totalBytes) ? bytes(node.totalBytes) : "not known",
    node.version,
  ]);
  fill("sweeps", ["sweep", "objects", "due for", "state", ""], status.sweeps, (sweep) => [
    sweep.id,
    count(sweep.objects),
    sweep.awaitsApproval || Number(sweep.dueInMs) > 0 ? "" : time(sweep.ageMs),
    sweepState(sweep),
    sweep.awaitsApproval ? button("Approve…", "approve", sweep.id) : "",
  ]);
  fill("holds", ["name", "keeps from TID", "expires in"], status.holds, (hold) => [
    element("span", "words", hold.name),
    hold.floor,
    time(hold.remainingMs),
  ]);
}

/** Only a token that may act gets a ticket. */
async function showButtonsIfAllowed() {
  const given = api.token();
  if (askedAbout === given) return;
  askedAbout = given;
  try {
    await api.ticket();
    if (given === askedAbout) byId("cluster").classList.add("may-act");
  } catch (error) {
    if (given === askedAbout && !api.is(error, "FORBIDDEN")) askedAbout = null;
  }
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
  blockers = details;
  showBlockers();
}

function showBlockers() {
  const more = blockers.length - BLOCKERS_SHOWN;
  const shown = more > 1 && !showsAllBlockers ? blockers.slice(0, BLOCKERS_SHOWN) : blockers;
  const toggle = more > 1 ? [button(showsAllBlockers ? "Show fewer" : `Show ${count(more)} more`, "blockers", "")] : [];
  update("blockers", ...[...shown, ...toggle].map((each) => element("li", "", each)));
}

/** @param {Pick<api.Status, "survives" | "needed">} status */
function survives({ survives, needed: [first] }) {
  if (survives === "ANY_RACK") return "The cluster would survive the loss of any one rack.";
  if (!first) return "";
  if (!first.name) return warning(`The cluster would survive no loss: it has ${first.leaves}.`);
  const loss = [element("bdi", "words", first.name), `, which would leave ${first.leaves}.`];
  return survives === "ANY_NODE"
    ? element("span", "", "The cluster would survive the loss of any one node, but not of rack ", ...loss)
    : element("strong", "warn", "The cluster would not survive the loss of ", ...loss);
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

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  useToken(input("token").value.trim());
});
onPress("sign-out", () => useToken(null));
onPress("blockers", () => {
  showsAllBlockers = !showsAllBlockers;
  showBlockers();
});
onPress("pause", pause);
onPress("resume", resume);
onPress("approve", approve);
onPress("undo", (commit) => undo(commit, rowOf(commit)));
onPress("link-row", (commit) => linkRow(commit, rowOf(commit)));
onPress("link-object", linkObject);
setInterval(() => outage && showOld(outage), POLL_MS);
showVerdict("at-risk", "No status yet.", []);
poll();
