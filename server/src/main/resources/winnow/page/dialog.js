// Says what an action will do, asks, does it once, and says what came of it.

import * as api from "./api.js";
import { byId, element, input, onPress, reason, update } from "./text.js";
import { refreshTrash } from "./trash.js";

/**
 * @typedef {(Node | string)[]} Lines
 * @typedef {object} Plan
 * @property {Lines} effects what will happen
 * @property {string} label of the button that does it
 * @property {boolean} [deletes] whether it lets objects go for good
 * @property {(ticket: string) => Promise<Lines | Plan>} act gives the outcome, or another plan if this one cannot work
 */

/** An older plan is made again before anything is done. */
const PLAN_LASTS_MS = 120_000;

const dialog = /** @type {HTMLDialogElement} */ (byId("dialog"));
/** Counts the questions, so that a late answer to a closed one is dropped. */
let newestQuestion = 0;
let confirm = () => {};

export function closeDialog() {
  newestQuestion++;
  update("question");
  show([]);
  dialog.close();
}

/** @param {string} title @param {() => Promise<Plan>} makePlan */
export async function propose(title, makePlan, notice = "") {
  const question = ++newestQuestion;
  update("question", title);
  show(["Looking…"]);
  if (!dialog.open) dialog.showModal();
  try {
    // The ticket comes first: a token that may not act is refused here, before anybody is asked.
    const { ticket } = await api.patiently(api.ticket);
    const plan = await makePlan();
    if (question !== newestQuestion) return;

    show(plan.effects, notice, plan);
    const plannedAt = Date.now();
    confirm = () => {
      if (Date.now() - plannedAt < PLAN_LASTS_MS) carryOut(title, plan, ticket);
      else propose(title, makePlan, "Nothing is done yet. The figures were old, so please look again.");
    };
  } catch (error) {
    if (question === newestQuestion) show([], refusal(error));
  }
}

/** @param {string} title @param {Plan} plan @param {string} ticket */
async function carryOut(title, plan, ticket, isRepeat = false) {
  const question = newestQuestion;
  input("confirm").disabled = true;
  // A repeat must be the same order.
  dialog.querySelectorAll("input").forEach((field) => (field.disabled = true));
  update("close", "Close");
  update("problem");
  try {
    const outcome = await plan.act(ticket);
    if (question !== newestQuestion) return;
    if (Array.isArray(outcome)) show(outcome);
    else propose(title, async () => outcome);
  } catch (error) {
    if (question !== newestQuestion) return;
    if (api.is(error, "UNAVAILABLE")) {
      update("problem", `It is not known whether this was done. Trying again does it once at most. ${reason(error)}`);
      update("confirm", "Try again");
      input("confirm").disabled = false;
      confirm = () => carryOut(title, plan, ticket, true);
    } else {
      show([], isRepeat ? `The first try may have been done. This one was refused: ${reason(error)}` : refusal(error));
    }
  } finally {
    refreshTrash();
  }
}

/** @param {unknown} error */
const refusal = (error) =>
  api.is(error, "FORBIDDEN")
    ? "This token may not do that. Sign out, and give the operator's token."
    : `Nothing was changed: ${reason(error)}`;

/** @param {Lines} lines @param {Plan} [plan] */
function show(lines, problem = "", plan) {
  byId("effects").replaceChildren(...lines.map((line) => element("p", "", line)));
  update("problem", problem);
  update("close", plan ? "Cancel" : "Close");
  update("confirm", plan?.label ?? "");
  Object.assign(byId("confirm"), { hidden: !plan, disabled: false, className: plan?.deletes ? "deletes" : "" });
}

// The second half of a double click may land on a button that was not there for the first.
byId("confirm").addEventListener("click", ({ detail }) => detail <= 1 && confirm());
onPress("close", closeDialog);
dialog.addEventListener("cancel", closeDialog);
