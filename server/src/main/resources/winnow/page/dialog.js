// Says what an action will do, asks, does it once, and says what came of it.

import * as api from "./api.js";
import { button, byId, element, input, onPress, reason, update, warning } from "./text.js";
import { refreshTrash } from "./trash.js";

/**
 * @typedef {(Node | string)[]} Lines
 * @typedef {object} Plan
 * @property {Lines} effects what will happen
 * @property {string} label of the button that does it; empty if there is nothing to do
 * @property {() => Promise<boolean>} [isStillTrue] every plan that lets objects go for good has this check
 * @property {(ticket: string) => Promise<Outcome | Plan>} act gives the outcome, or another plan if this one cannot work
 */

/**
 * @typedef {object} Outcome
 * @property {Lines} lines what was done
 * @property {Promise<string>} [doubt] why that may not have helped, or an empty text
 */

/** @typedef {{title: string, makePlan: () => Promise<Plan>, token: string | null}} Question */

/** An older plan is made again before anything is done, since its ticket may have expired. */
const PLAN_LASTS_MS = 120_000;

const dialog = /** @type {HTMLDialogElement} */ (byId("dialog"));
/** The one that the dialog shows. @type {Question | undefined} */
let asked;
let confirm = () => {};
/** What came of the actions whose dialog was closed too early. @type {HTMLElement[]} */
const missed = [];

export function forgetDialogs() {
  closeDialog();
  missed.length = 0;
  showMissed();
}

function closeDialog() {
  asked = undefined;
  update("question");
  show([]);
  dialog.close();
}

/** @param {string} title @param {() => Promise<Plan>} makePlan */
export async function propose(title, makePlan, notice = "") {
  const question = { title, makePlan, token: api.token() };
  asked = question;
  update("question", title);
  show(["Looking…"]);
  if (!dialog.open) dialog.showModal();
  try {
    // The ticket comes first, so that the order cannot undo anything that the plan has not seen.
    const { ticket } = await api.patiently(api.ticket);
    const plan = await makePlan();
    if (question !== asked) return;

    show(plan.effects, notice, plan);
    const plannedAt = Date.now();
    confirm = () => {
      if (Date.now() - plannedAt < PLAN_LASTS_MS) carryOut(question, plan, ticket);
      else propose(title, makePlan, "Nothing is done yet. The figures were old, so please look again.");
    };
  } catch (error) {
    if (question === asked) show([], notice ? `${notice} It cannot be done now: ${reason(error)}` : refusal(error));
  }
}

/** @param {Question} question @param {Plan} plan @param {string} ticket */
async function carryOut(question, plan, ticket, isRepeat = false) {
  input("confirm").disabled = true;
  // A repeat must be the same order.
  dialog.querySelectorAll("input").forEach((field) => (field.disabled = true));
  update("close", "Close");
  update("problem");
  const soFar = isRepeat ? "The first try may have been done." : "Nothing is done yet.";
  const lookAgain = () => askAgain(question, question.makePlan, `${soFar} Things have changed since you were asked.`);
  try {
    if (plan.isStillTrue) {
      // The check sees all orders before this ticket, and the ledger refuses this order if one follows it.
      if (!isRepeat) ({ ticket } = await api.patiently(api.ticket));
      if (!(await plan.isStillTrue())) return lookAgain();
    }
    const outcome = await plan.act(ticket);
    refreshTrash();
    if ("act" in outcome) askAgain(question, async () => outcome, `${soFar} That plan was refused.`);
    else await tellOutcome(question, outcome);
  } catch (error) {
    refreshTrash();
    if (plan.isStillTrue && api.is(error, "CONFLICT")) {
      lookAgain();
    } else if (!api.is(error, "UNAVAILABLE")) {
      tell(question, [], isRepeat ? `${soFar} This one was refused: ${reason(error)}` : refusal(error));
    } else if (question !== asked) {
      tell(question, [], `It is not known whether this was done. ${reason(error)}`);
    } else {
      update("problem", `It is not known whether this was done. Trying again does it once at most. ${reason(error)}`);
      update("confirm", "Try again");
      input("confirm").disabled = false;
      confirm = () => carryOut(question, plan, ticket, true);
    }
  }
}

/** @param {Question} question @param {() => Promise<Plan>} makePlan @param {string} notice */
function askAgain(question, makePlan, notice) {
  if (question === asked) propose(question.title, makePlan, notice);
  else tell(question, [], notice);
}

/** @param {Question} question @param {Outcome} outcome */
async function tellOutcome(question, { lines, doubt }) {
  if (!doubt) return tell(question, lines);
  const wasSeen = question === asked;
  if (wasSeen) show([...lines, "Checking whether that was enough…"]);
  const found = await doubt;
  if (found || !wasSeen || question === asked) tell(question, [...lines, warning(found)]);
}

/**
 * Says what came of an action: in its dialog or, if that was closed, at the top of the page.
 * @param {Question} question @param {Lines} lines
 */
function tell(question, lines, problem = "") {
  if (question === asked) {
    show(lines, problem);
  } else if (question.token === api.token()) {
    missed.push(element("div", "", element("h2", "", question.title), ...paragraphs(lines), element("p", "bad", problem)));
    showMissed();
  }
}

function showMissed() {
  byId("missed").replaceChildren(...missed, button("Dismiss", "dismiss", ""));
  byId("missed").hidden = !missed.length;
  byId("missed").scrollIntoView({ block: "nearest" });
}

/** @param {unknown} error */
const refusal = (error) => `Nothing was changed: ${reason(error)}`;

/** @param {Lines} lines */
const paragraphs = (lines) => lines.map((line) => element("p", "", line));

/** @param {Lines} lines @param {Plan} [plan] */
function show(lines, problem = "", plan) {
  byId("effects").replaceChildren(...paragraphs(lines));
  update("problem", problem);
  update("close", plan?.label ? "Cancel" : "Close");
  update("confirm", plan?.label ?? "");
  Object.assign(byId("confirm"), { hidden: !plan?.label, disabled: false, className: plan?.isStillTrue ? "deletes" : "" });
}

// The second half of a double click may land on a button that was not there for the first.
byId("confirm").addEventListener("click", ({ detail }) => detail <= 1 && confirm());
byId("close").addEventListener("click", ({ detail }) => detail <= 1 && closeDialog());
dialog.addEventListener("cancel", closeDialog);
onPress("dismiss", forgetDialogs);
