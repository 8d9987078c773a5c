// Pause and Undo, which keep objects, and what each says first.

import * as api from "./api.js";
import { propose } from "./dialog.js";
import { element, objects, timeOfDay, warning } from "./text.js";
import { noteUndone } from "./trash.js";

/** @typedef {import("./dialog.js").Plan} Plan */

const MOST_IDS_A_READ = 10_000;
const MOST_NAMED = 5;
/** So many of the objects that an undo wrote are looked up afterwards. */
const MOST_EXPLAINED = 20;
const ALREADY_BACK = "all that can be put back is already back.";

/** @param {string[]} ids */
const named = (ids) =>
  `${objects(ids.length)} (${ids.slice(0, MOST_NAMED).join(", ")}${ids.length > MOST_NAMED ? ", …" : ""})`;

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

  /** @param {boolean} linksOnly @param {string} ticket */
  const act = async (linksOnly, ticket) => outcome(commit, linksOnly, await api.undo(commit, linksOnly, ticket));

  propose(`Undo commit ${commit}`, async () => {
    const [writes, { bodiesHoldIds }] = await Promise.all([writesOf(commit), api.patiently(api.status)]);

    /** @param {string} obstacle @returns {Plan} */
    function justLinks(obstacle) {
      if (bodiesHoldIds) {
        throw new Error(`${obstacle}. This application's bodies hold ids, so pause, and link the objects through the application.`);
      }
      return {
        effects: [
          stake,
          warning(`The whole commit cannot be undone: ${obstacle}.`),
          "The references that it dropped can still be put back. Every body and every later edit then stays as it is.",
        ],
        label: "Put the references back",
        act: (ticket) => act(true, ticket),
      };
    }

    if (writes?.writtenSince.length) return justLinks(`later commits have written ${named(writes.writtenSince)}`);
    return {
      effects: [
        stake,
        `One new commit restores the earlier body and references of ${writes ? named(writes.rewritten) : "each object that it rewrote"}.`,
        writes?.created.length ? warning(`What it created goes to the trash, unless something else links it: ${named(writes.created)}.`) : "",
        writes ? "" : "Whatever it created goes to the trash. Its writes cannot be listed here.",
      ],
      label: "Undo",
      act: (ticket) =>
        act(false, ticket).catch((error) => {
          if (api.is(error, "CONFLICT")) return justLinks(error.message);
          throw error;
        }),
    };
  });
}

/**
 * Gives nothing if the commit is very large, or has left the window. It may still be undone then.
 * @param {string} commit
 */
async function writesOf(commit) {
  const justBefore = String(BigInt(commit) - 1n);
  let before, now;
  try {
    const [found] = (await api.patiently(() => api.nextCommit(justBefore))).commits;
    if (found?.tid !== commit || found.written.length > MOST_IDS_A_READ) return undefined;
    [before, now] = await api.patiently(() => Promise.all([api.versions(found.written, justBefore), api.versions(found.written)]));
  } catch {
    return undefined;
  }
  /** @param {string} state */
  const thatWere = (state) => now.objects.filter((each, i) => each.state === "PRESENT" && before.objects[i].state === state);
  const rewritten = thatWere("PRESENT");
  if (!rewritten.length) {
    throw new Error("this commit rewrote no object that still exists. To keep what it created, use winnow relink.");
  }
  return {
    created: thatWere("ABSENT").map(({ id }) => id),
    rewritten: rewritten.map(({ id }) => id),
    writtenSince: rewritten.filter(({ version }) => version !== commit).map(({ id }) => id),
  };
}

/** @param {string} commit @param {boolean} linksOnly @param {api.Undone} undone */
function outcome(commit, linksOnly, undone) {
  const { tid, written, reclaimed } = undone;
  if (!written.length) throw new Error(ALREADY_BACK);
  noteUndone(commit);
  const lines = [
    linksOnly
      ? `The references are back as of TID ${tid}. No body was restored.`
      : `The commit is undone as of TID ${tid}: ${objects(written.length)} got back the earlier body and references.`,
    reclaimed.length ? warning(`Not restored, because reclaimed since: ${named(reclaimed)}.`) : "",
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
