// Pause and Undo, which keep objects, and what each says first.

import * as api from "./api.js";
import { propose } from "./dialog.js";
import { element, objects, reason, timeOfDay, warning } from "./text.js";
import { noteUndone } from "./trash.js";

/** @typedef {import("./dialog.js").Plan} Plan */

const MOST_NAMED = 5;
/** So many of the objects that an undo wrote are looked up afterwards. */
const MOST_EXPLAINED = 20;
const ALREADY_BACK = "all that can be put back is already back.";

/** @param {string[]} ids */
const named = (ids) =>
  objects(ids.length) + (ids.length ? ` (${ids.slice(0, MOST_NAMED).join(", ")}${ids.length > MOST_NAMED ? ", …" : ""})` : "");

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

/** @param {string} commit @param {import("./trash.js").Row} [row] */
export function undo(commit, row) {
  const stake = row
    ? `It was made at ${timeOfDay(commit)}, and has ${row.counted ? "" : "at least "}${objects(row.objects)} in the trash.`
    : "";

  /** @param {unknown} obstacle why the whole undo fails @returns {Promise<Plan>} */
  async function justLinks(obstacle) {
    if ((await api.patiently(api.status)).bodiesHoldIds) {
      throw new Error(`${reason(obstacle)}. This application's bodies hold ids, so pause, and link the objects through the application.`);
    }
    const request = { tid: commit, linksOnly: true };
    const { written, reclaimed, skipped } = await api.patiently(() => api.planUndo({ ...request, skipConflicts: true }));
    if (!written.length && skipped.length) {
      throw new Error(`later commits have deleted or moved ${named(skipped)}. To get those back, undo the later commit.`);
    }
    if (!written.length) throw new Error(ALREADY_BACK);
    return {
      effects: [
        stake,
        warning(`The whole commit cannot be undone: ${reason(obstacle)}.`),
        `The references that it dropped can still be put back in ${named(written)}. Every body and every later edit then stays as it is.`,
        skipped.length ? warning(`Left out, because later commits deleted or moved them: ${named(skipped)}.`) : "",
        notRestored(reclaimed),
      ],
      label: "Put the references back",
      act: async (ticket) => outcome(commit, true, await api.undo({ ...request, skipConflicts: skipped.length > 0 }, ticket)),
    };
  }

  /** @param {api.UndoPlan} plan @returns {Plan} */
  const whole = ({ written, reclaimed, unlinked }) => ({
    effects: [
      stake,
      `One new commit restores the earlier body and references of ${named(written)}.`,
      unlinked.length ? warning(`What it created or linked again goes to the trash, unless something else links it: ${named(unlinked)}.`) : "",
      notRestored(reclaimed),
    ],
    label: "Undo",
    act: (ticket) => api.undo({ tid: commit }, ticket).then((undone) => outcome(commit, false, undone), justLinksAfter("CONFLICT")),
  });

  /** @param {string[]} codes @returns {(error: unknown) => Promise<Plan>} */
  function justLinksAfter(...codes) {
    return (error) => (codes.some((code) => api.is(error, code)) ? justLinks(error) : Promise.reject(error));
  }

  propose(`Undo commit ${commit}`, () =>
    api.patiently(() => api.planUndo({ tid: commit })).then(whole, justLinksAfter("CONFLICT", "TOO_LARGE", "UNAVAILABLE")),
  );
}

/** @param {string[]} ids */
const notRestored = (ids) => (ids.length ? warning(`Not restored, because reclaimed since: ${named(ids)}.`) : "");

/** @param {string} commit @param {boolean} linksOnly @param {api.Undone} undone */
function outcome(commit, linksOnly, undone) {
  const { tid, written, reclaimed } = undone;
  if (!written.length && !undone.incomplete) throw new Error(ALREADY_BACK);
  noteUndone(commit);
  const lines = [
    linksOnly
      ? `The references are back as of TID ${tid}. No body was restored.`
      : `The commit is undone as of TID ${tid}: ${objects(written.length)} got back the earlier body and references.`,
    notRestored(reclaimed),
    undone.incomplete ? warning("The first answer was lost, so these figures may be too low.") : "",
  ];
  // An undo needs no collector, but this check does, so the outcome does not wait for it.
  const doubt = stillDetached(commit, undone).catch(
    () => "It is not known whether other commits have detached the same objects. Look at the trash before you resume.",
  );
  return { lines, doubt };
}

/**
 * A parent that a later commit has detached keeps nothing, and the operator must not think it does.
 * @param {string} commit @param {api.Undone} undone
 */
async function stillDetached(commit, { tid, written }) {
  for (const id of written.slice(0, MOST_EXPLAINED)) {
    const { fate, summary, detachedBy = "0" } = await api.patiently(() => api.explain(id));
    const isAsBefore = detachedBy !== "0" && (BigInt(detachedBy) < BigInt(commit) || detachedBy === tid);
    if (fate !== "REACHABLE" && !isAsBefore) {
      return `${fate === "UNDECIDED" ? "Not known to be reachable" : "Still detached"}: ${summary}`;
    }
  }
  return written.length > MOST_EXPLAINED ? "Look at the trash for anything that other commits have detached." : "";
}
