// Gives orphans a parent. That works for as long as they exist, which an undo does not.

import * as api from "./api.js";
import { propose } from "./dialog.js";
import { element, objects } from "./text.js";
import { doubtAfter } from "./verdict.js";

/**
 * @typedef {import("./dialog.js").Plan} Plan
 * @typedef {import("./dialog.js").Lines} Lines
 */

/** @param {string} id */
export function linkObject(id) {
  propose(`Link object ${id} again`, async () => {
    const orphan = await explainOrphan(id);
    const top = orphan.cutOff ?? id;
    return plan(orphan, top, [], `Object ${top}, with all that it reaches,`, async (under, ticket) => {
      const { tid } = await api.relink(top, under, ticket);
      return { tid, doubt: doubtAfter({ relink: { id: top, under } }, tid) };
    });
  });
}

/** @param {string} mark @param {import("./trash.js").Row} [row] */
export function linkRow(mark, row) {
  propose("Link again", async () => {
    const orphan = row && (await explainOrphan(row.top));
    if (!row || orphan?.mark !== mark) throw new Error("that row has changed.");
    return planForCommit(orphan, [`It is not known which commits detached these ${objects(row.objects)}.`]);
  });
}

/** For all that the trash lists together with this orphan. @param {api.Explanation} orphan @param {Lines} reasons */
export function planForCommit(orphan, reasons) {
  const { id = "", top = id, mark = "" } = orphan;
  return plan(orphan, top, reasons, "All that is left of this detach", async (under, ticket) => {
    const { tid } = await api.relinkCommit(mark, under, ticket);
    return { tid, doubt: doubtAfter({ relinkCommit: { commit: mark, under } }, tid, mark) };
  });
}

/** @param {string} id */
async function explainOrphan(id) {
  const found = await api.patiently(() => api.explain(id));
  if (found.fate !== "DETACHED") throw new Error(found.summary);
  return found;
}

/**
 * @param {api.Explanation} orphan @param {string} top @param {Lines} reasons @param {string} what
 * @param {(under: string, ticket: string) => Promise<{tid: string, doubt: Promise<string>}>} link
 * @returns {Promise<Plan>}
 */
async function plan({ formerParent }, top, reasons, what, link) {
  const status = await api.patiently(api.status);
  if (status.bodiesHoldIds) return throughTheApplication(top, reasons, status);

  const parent = Object.assign(document.createElement("input"), { id: "new-parent", inputMode: "numeric", value: formerParent ?? "0" });
  return {
    effects: [
      ...reasons,
      `${what} is linked at the end of the parent's references. No body or order is restored.`,
      element("label", "", formerParent === undefined ? "New parent (0 is the root)" : "Parent (this is the former one)", parent),
    ],
    label: "Link again",
    async act(ticket) {
      const under = parent.value.trim();
      if (!/^\d+$/.test(under)) throw new Error("the parent must be an object's id.");
      const { tid, doubt } = await link(under, ticket);
      return { lines: [`${what} hangs from object ${under} as of TID ${tid}.`], doubt };
    },
  };
}

/**
 * The application's next save would drop a reference that its body lacks, so the page can only gain time.
 * @param {string} top @param {Lines} reasons @param {api.Status} status @returns {Plan}
 */
function throughTheApplication(top, reasons, { pauses }) {
  const steps = `Have the application read object ${top} by its id and link it, and any other top that the trash then shows. Resume after that.`;
  const meanwhile = pauses.length ? `Reclaiming is paused, so nothing goes. ${steps}` : "A pause keeps them until it has.";
  return {
    effects: [...reasons, "The application's bodies hold ids, so only it can link objects again.", meanwhile],
    label: pauses.length ? "" : "Pause",
    async act(ticket) {
      await api.pause(`until the application has linked object ${top} again`, ticket);
      return { lines: [`Reclaiming is paused. ${steps}`] };
    },
  };
}
