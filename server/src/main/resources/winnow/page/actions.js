// Pause and Undo, which keep objects, and what each says first.

import * as api from "./api.js";
import { propose } from "./dialog.js";
import { explainedObject } from "./explain.js";
import { planForCommit } from "./relink.js";
import { element, firstFew, objects, reason, timeOfDay, warning } from "./text.js";
import { noteUndone } from "./trash.js";

/** @typedef {import("./dialog.js").Plan} Plan */

/** So many of the objects that an undo wrote are looked up afterwards. */
const MOST_EXPLAINED = 20;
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
        ...exceptions(plan),
      ],
      label: "Put the references back",
      act: (ticket) =>
        api.undo({ ...request, skipConflicts: plan.skipped.length > 0 }, ticket).then(
          (undone) => outcome(true, plan, undone),
          (error) => (api.is(error, "SNAPSHOT_TOO_OLD") ? newParent(error) : Promise.reject(error)),
        ),
    };
  }

  /** @param {api.UndoPlan} plan @returns {Plan} */
  const whole = (plan) => ({
    effects: [
      stake,
      `One new commit restores the earlier body and references of ${named(plan.written)}.`,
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
    noteUndone(commit);
    const lines = [
      linksOnly
        ? `${skipped.length || reclaimed.length ? "Only some" : "The"} references are back as of TID ${tid}. No body was restored.`
        : `The commit is undone as of TID ${tid}: ${objects(written.length)} got back the earlier body and references.`,
      ...exceptions(undone),
      ...(undone.incomplete ? [warning("The first answer was lost, so these figures may be too low.")] : differences(plan, undone)),
    ];
    // An undo needs no collector, but this check does, so the outcome does not wait for it.
    const doubt = stillDetached(commit, orphan, undone).catch(
      () => "It is not known whether other commits have detached the same objects. Look at the trash before you resume.",
    );
    return { lines, doubt };
  }

  propose(`Undo commit ${commit}`, () =>
    api.patiently(() => api.planUndo({ tid: commit })).then(whole, lessAfter(...LESS_MAY_WORK)),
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

/**
 * A parent that a later commit has detached keeps nothing, and the operator must not think it does.
 * Nor does an undo link what the commit created without a link.
 * @param {string} commit @param {string} orphan one that it detached @param {api.Undone} undone
 */
async function stillDetached(commit, orphan, { tid, written }) {
  for (const id of written.slice(0, MOST_EXPLAINED)) {
    const { fate, summary, detachedBy = "0" } = await api.patiently(() => api.explain(id));
    const isAsBefore = detachedBy !== "0" && (BigInt(detachedBy) < BigInt(commit) || detachedBy === tid);
    if (fate !== "REACHABLE" && !isAsBefore) {
      return `${fate === "UNDECIDED" ? "Not known to be reachable" : "Still detached"}: ${summary}`;
    }
  }
  if ((await api.patiently(() => api.explain(orphan))).mark === commit) {
    return `Object ${orphan} is still in the trash. Press Undo again to give what is left a new parent.`;
  }
  return written.length > MOST_EXPLAINED ? "Look at the trash for anything that other commits have detached." : "";
}
