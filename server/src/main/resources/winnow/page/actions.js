// What an operator can do from the page, and what each action says first.

import * as api from "./api.js";
import { propose } from "./dialog.js";
import { bytes, count, element, objects, time, timeOfDay } from "./text.js";
import { total } from "./trash.js";

/** @typedef {import("./dialog.js").Plan} Plan */

const MOST_IDS_A_READ = 10_000;
const MOST_NAMED = 5;
/** So many of the objects that an undo wrote are looked up afterwards. */
const MOST_EXPLAINED = 20;
const FOR_GOOD = "Only a backup can bring back what has been reclaimed.";

/** @param {string} text */
const warning = (text) => element("strong", "warn", text);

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
      return ["Reclaiming is paused."];
    },
  }));
}

/** @param {string} id the pause's */
export function resume(id) {
  propose("Resume reclaiming", async () => {
    const others = (await api.patiently(api.status)).pauses.filter((each) => each.id !== id).length;
    return {
      effects: [
        others ? `This pause ends, but reclaiming waits for ${count(others)} more.` : "Reclaiming goes on at once.",
        await api.patiently(() => api.preview({})).then(whatIsDue, () => warning("It is not known how much is due: the trash cannot be listed.")),
        FOR_GOOD,
      ],
      label: "Resume",
      deletes: true,
      async act(ticket) {
        await api.resume(id, ticket);
        return ["That pause has ended."];
      },
    };
  });
}

/** @param {api.Preview} preview */
function whatIsDue({ subtrees, complete, nextPage, totalObjects }) {
  const due = subtrees.filter((subtree) => !subtree.awaitsApproval && Number(subtree.dueInMs) === 0);
  const listed = total(due, "objects");
  // Any of the smaller detaches on later pages may be due as well.
  const most = listed + Math.max(0, Number(totalObjects) - total(subtrees, "objects"));
  const amount = nextPage ? `between ${count(listed)} and ${objects(most)}` : `${objects(listed)}, ${bytes(total(due, "bytes"))}`;
  return (
    `Due as soon as no pause stands: ${amount}, of ${objects(totalObjects)} in the trash.` +
    (complete ? "" : " Not everything is counted yet, so more may go.")
  );
}

/** @param {string} id the sweep's, which is its commit's TID */
export function approve(id) {
  propose(`Approve sweep ${id}`, async () => {
    const { sweeps, pauses, holds } = await api.patiently(api.status);
    const sweep = sweeps.find((each) => each.id === id && each.awaitsApproval);
    if (!sweep) throw new Error("it no longer awaits approval.");
    const when = Number(sweep.dueInMs) > 0 ? `when the window ends, in ${time(sweep.dueInMs)}` : "at once";
    return {
      effects: [
        warning(`${objects(sweep.objects)} can then be reclaimed ${when}.`),
        pauses.length || holds.length ? "Pauses and holds still apply." : "",
        `An approval cannot be withdrawn. ${FOR_GOOD}`,
      ],
      label: "Approve",
      deletes: true,
      async act(ticket) {
        await api.approve(id, ticket);
        return ["The sweep is approved."];
      },
    };
  });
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
  // An undo needs no collector, but this check does, so the outcome does not wait for it.
  const check = element("span", "", "Looking for other commits that have detached the same objects…");
  stillDetached(commit, undone)
    .catch(() => "It is not known whether other commits have detached the same objects. Look at the trash before you resume.")
    .then((doubt) => check.replaceChildren(warning(doubt)));
  return [
    linksOnly
      ? `The references are back as of TID ${tid}. No body was restored.`
      : `The commit is undone as of TID ${tid}: ${objects(written.length)} got back the earlier body and references.`,
    reclaimed.length ? warning(`Not restored, because reclaimed since: ${named(reclaimed)}.`) : "",
    check,
  ];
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
