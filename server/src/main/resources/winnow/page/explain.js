// Explains one object, and draws the path to it.

import * as api from "./api.js";
import { button, byId, count, element, input, onPress, reason, signature, update } from "./text.js";

const AGAIN_MS = 2000;
const OLD_MS = 8000;
const OUT_OF_DATE = "The last answer may be out of date, and no new one has come yet.";
/** A folded path keeps so many steps at each end. */
const END_STEPS = 3;

let newestQuestion = 0;
let unfolded = false;
let shown = saying("");
/** A relink is refused where bodies hold ids. */
let mayRelink = false;

/** @param {Pick<api.Status, "bodiesHoldIds">} status */
export function adviseFor({ bodiesHoldIds }) {
  mayRelink = !bodiesHoldIds;
}

/** @param {string} summary @returns {api.Explanation} */
function saying(summary) {
  return { fate: "", summary, path: [] };
}

export const explainedObject = () => shown.id ?? "";

export function forgetExplanation() {
  newestQuestion++;
  input("object").value = "";
  show(saying(""));
}

/** @param {string} id */
export const objectButton = (id) => button(id === "0" ? "root" : id, "explain", id);

/** @param {string} id */
function explain(id) {
  input("object").value = id;
  unfolded = false;
  show(saying("Looking…"));
  byId("explanation").scrollIntoView({ block: "nearest" });
  keepExplaining(id, ++newestQuestion);
}

/**
 * An answer goes out of date, so it is asked for again and again.
 * @param {string} id @param {number} question
 */
async function keepExplaining(id, question) {
  if (question !== newestQuestion) return;
  const silence = setTimeout(() => question === newestQuestion && shown.fate && show(saying(OUT_OF_DATE)), OLD_MS);
  const answer = await api.explain(id).catch((error) => saying(reason(error)));
  clearTimeout(silence);
  if (question !== newestQuestion) return;

  show(answer);
  setTimeout(keepExplaining, AGAIN_MS, id, question);
}

/** @param {api.Explanation} answer */
function show(answer) {
  shown = answer;
  const { fate, summary, path, omittedSteps, id = "", top, cutOff, formerParent, detachedBy = "0", author = "", note = "" } = answer;
  const known = cutOff !== undefined && formerParent !== undefined;
  // Apart, because the summary's ages change while the command is being copied.
  update("story", summary.replace(/(\d) (s|min|h)\b/g, "$1\u00a0$2"));
  const advice = mayRelink
    ? `: winnow relink ${cutOff ?? id} --under ${formerParent ?? 0}`
    : `, ${known ? "undo that commit, or else " : ""}pause reclaiming and link ${cutOff ?? id} again through the application.`;
  const isOrphan = fate === "DETACHED";
  update("undo", isOrphan ? ` To keep it${advice}` : "");
  update("culprit", ...(author || note ? [`Commit ${detachedBy} came from `, signature(author, note)] : []));
  const mayUndo = known || (isOrphan && detachedBy !== "0");
  update("rescues", mayUndo ? button("Undo…", "undo", detachedBy) : "", isOrphan ? button("Link again…", "link-object", id) : "");

  /** @type {(Node | string)[]} */
  const steps = path.map(objectButton);
  const middle = steps.length - 2 * END_STEPS;
  if (middle > 2 && !unfolded) steps.splice(END_STEPS, middle, button(`${count(middle)} more`, "unfold", ""));
  if (Number(omittedSteps ?? 0) > 0) steps.unshift(...(top === undefined ? [] : [objectButton(top)]), "…");
  if (known) steps.unshift(objectButton(formerParent));
  byId("path").className = known ? "detached cut" : fate === "REACHABLE" ? "" : "detached";
  update("path", ...steps.map((step) => element("li", "", step)));
}

onPress("explain", explain);
onPress("unfold", () => {
  unfolded = true;
  show(shown);
});
byId("explain").addEventListener("submit", (event) => {
  event.preventDefault();
  explain(input("object").value.trim());
});
