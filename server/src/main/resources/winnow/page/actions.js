// Pause and Undo, which keep objects, and what each says first.

import * as api from "./api.js";
import { propose } from "./dialog.js";
import { explainedObject } from "./explain.js";
import { planForCommit } from "./relink.js";
import { element, firstFew, objects, reason, timeOfDay, warning } from "./text.js";
import { doubtAfter } from "./verdict.js";

/** @typedef {import("./dialog.js").Plan} Plan */

/** The last two are for a commit whose earlier versions, or whose former parents, have gone. */
const LESS_MAY_WORK = ["CONFLICT", "TOO_LARGE", "UNAVAILABLE", "SNAPSHOT_TOO_OLD", "INVALID"];

/** @param {string[]} ids */
const named = (ids) => objects(ids.length) + (ids.length ? ` (${firstFew(ids)})` : "");

export function pause() {
  const why = Object.assign(document.createElement("input"), { id: "pause-reason", maxLength: 200 });
  propose("Pause reclaiming", async () => ({
    effects: [
      "Nothing more is reclaimed until this pause is ended, so the disks fill meanwhile. Commits go on. " +
        "A detach whose window ends during the pause can still be undone.",
      element("label", "", "Reason", why),
    ],
    label: "Pause",
    async act(ticket) {
      await api.pause(why.value.trim() || "from the status page", ticket);
      return { lines: ["Reclaiming is paused."] };
    },
  }));
}

/**
 * Offers the most that still works: the whole undo, or else its links, or else a new parent.
 * @param {string} commit @param {import("./trash.js").Row} [row]
 */
export function undo(commit, row) {
  const stake = row
    ? `It was made at ${timeOfDay(commit)}${row.author && ` by ${row.author}`}, and has ${row.counted ? "" : "at least "}${objects(row.objects)} in the trash.`
    : "";
  /** The explanation's Undo may be for a row that is on another page. */
  const orphan = row?.top ?? explainedObject();

  /** @param {unknown} obstacle why no undo can bring the orphans back @returns {Promise<Plan>} */
  async function newParent(obstacle) {
    const found = await api.explain(orphan).catch(() => undefined);
    if (found?.mark !== commit) throw obstacle;
    return planForCommit(found, [stake, warning(`The commit cannot be undone: ${reason(obstacle)}`)]);
  }

  /** @param {unknown} obstacle why the whole undo fails @returns {Promise<Plan>} */
  async function justLinks(obstacle) {
    if ((await api.patiently(api.status)).bodiesHoldIds) {
      throw new Error(`${reason(obstacle)}. This application's bodies hold ids, so its references cannot be put back alone.`);
    }
    const request = { tid: commit, linksOnly: true };
    const plan = await api.patiently(() => api.planUndo({ ...request, skipConflicts: true }));
    if (!plan.written.length) throw nothingToPutBack(plan);
    return {
      effects: [
        stake,
        warning(`The whole commit cannot be undone: ${reason(obstacle)}.`),
        `The references that it dropped can still be put back in ${named(plan.written)}. Every body and every later edit then stays as it is.`,
        comingBack(plan),
        ...exceptions(plan),
      ],
      label: "Put the references back",
      act: (ticket) =>
        api.undo({ ...request, skipConflicts: plan.skipped.length > 0 }, ticket).then(
          (undone) => outcome(true, plan, undone),
          (error) => {
            if (api.is(error, "CONFLICT")) return justLinks(obstacle).catch(newParent);
            return api.is(error, "SNAPSHOT_TOO_OLD") ? newParent(error) : Promise.reject(error);
          },
        ),
    };
  }

  /** @param {api.UndoPlan} plan @returns {Plan} */
  const whole = (plan) => ({
    effects: [
      stake,
      `One new commit restores the earlier body and references of ${named(plan.written)}.`,
      comingBack(plan),
      listed("What it created or linked again goes to the trash, unless something else links it", plan.unlinked),
      ...exceptions(plan),
    ],
    label: "Undo",
    act: (ticket) => api.undo({ tid: commit }, ticket).then((undone) => outcome(false, plan, undone), lessAfter("CONFLICT", "SNAPSHOT_TOO_OLD")),
  });

  /** @param {string[]} codes @returns {(error: unknown) => Promise<Plan>} */
  function lessAfter(...codes) {
    return (error) => (codes.some((code) => api.is(error, code)) ? justLinks(error).catch(newParent) : Promise.reject(error));
  }

  /** @param {boolean} linksOnly @param {api.UndoPlan} plan @param {api.Undone} undone */
  function outcome(linksOnly, plan, undone) {
    const { tid, written, skipped, reclaimed } = undone;
    if (!written.length && !undone.incomplete) throw nothingToPutBack(undone);
    const lines = [
      linksOnly
        ? `${skipped.length || reclaimed.length ? "Only some" : "The"} references are back as of TID ${tid}. No body was restored.`
        : `The commit is undone as of TID ${tid}: ${objects(written.length)} got back the earlier body and references.`,
      ...exceptions(undone),
      ...(undone.incomplete ? [warning("The first answer was lost, so these figures may be too low.")] : differences(plan, undone)),
    ];
    return { lines, doubt: doubtAfter({ undo: { tid: commit, linksOnly } }, tid, commit) };
  }

  /** An undo that links nothing would only take back the commit's edits of live objects. @param {api.UndoPlan} plan */
  const ifItRescues = (plan) =>
    plan.linked.length ? whole(plan) : newParent(new Error("it cut nothing off that is still missing, so its undo would keep none of these objects."));

  propose(`Undo commit ${commit}`, () =>
    api.patiently(() => api.planUndo({ tid: commit })).then(ifItRescues, lessAfter(...LESS_MAY_WORK)),
  );
}

/** @param {api.UndoEffect} effect */
const nothingToPutBack = ({ skipped }) =>
  new Error(
    skipped.length
      ? `later commits have deleted or moved ${named(skipped)}. To get those back, undo the later commit.`
      : "all that can be put back is already back.",
  );

/** @param {string} what @param {string[]} ids */
const listed = (what, ids) => (ids.length ? warning(`${what}: ${named(ids)}.`) : "");

/** @param {api.UndoPlan} plan */
const comingBack = ({ linked }) =>
  `It links ${named(linked)} again, with all that hangs below now, even where a later commit has deleted one again or linked it elsewhere too.`;

/** What is not as it was before the commit. @param {api.UndoEffect} effect */
const exceptions = ({ skipped, reclaimed, inBoth }) => [
  listed("Left out, because later commits deleted or moved them", skipped),
  listed("Not restored, because reclaimed since", reclaimed),
  listed("Moved by the commit, and so in both the old and the new place", inBoth),
];

/** @param {api.UndoEffect} plan @param {api.UndoEffect} done */
function differences(plan, done) {
  /** @param {string[]} ids @param {string[]} others */
  const without = (ids, others) => {
    const known = new Set(others);
    return ids.filter((id) => !known.has(id));
  };
  /** @param {api.UndoEffect} effect */
  const leftOut = ({ skipped, reclaimed }) => [...skipped, ...reclaimed];
  return [
    listed("Unlike in the plan, left out", without(leftOut(done), leftOut(plan))),
    listed("Unlike in the plan, in both places", without(done.inBoth, plan.inBoth)),
    listed("Unlike in the plan, written", without(done.written, plan.written)),
    listed("Unlike in the plan, not written", without(plan.written, done.written)),
  ];
}
