// Resume and Approve, which let objects go for good. Each acts only while its plan is still true.

import * as api from "./api.js";
import { propose } from "./dialog.js";
import { bytes, count, element, firstFew, objects, time, timeOfDay, warning } from "./text.js";
import { byCommit, total } from "./trash.js";

/**
 * What a plan to resume is made from. It lacks the preview if the trash cannot be listed.
 * @typedef {{at: number, status: api.Status, preview: api.Preview | undefined}} Look
 */

const FOR_GOOD = "Only a backup can bring back what has been reclaimed.";
/** A plan also names what falls due so soon. Otherwise it would not outlast a second in a busy database. */
const SOON_MS = 30_000;

/** @param {api.Pause} pause */
export const pauseText = ({ id, reason }) =>
  element("span", "words", element("strong", "", `Paused at ${timeOfDay(id)}: `), element("bdi", "", reason));

/** @param {string} id the pause's */
export function resume(id) {
  propose("Resume reclaiming", async () => {
    const shown = await look();
    const pause = shown.status.pauses.find((each) => each.id === id);
    if (!pause) throw new Error("that pause has already ended.");
    return {
      effects: [
        element("span", "", "This pause ends. ", pauseText(pause)),
        whatFollows(shown.status),
        ...whatIsDue(shown.preview),
        shown.status.sweeps.some((sweep) => sweep.awaitsApproval) ? "Fewer go if orphans that await approval refer to some of those." : "",
        FOR_GOOD,
      ],
      label: "Resume",
      async isStillTrue() {
        const now = await look();
        return protectsAsShown(shown.status, now.status) && isDueAsShown(shown, now);
      },
      async act(ticket) {
        await api.resume(id, ticket);
        return { lines: ["That pause has ended."] };
      },
    };
  });
}

/** @param {string} id the sweep's, which is its commit's TID */
export function approve(id) {
  /** @param {api.Status} status */
  const waitingIn = (status, sweep = id) => status.sweeps.find((each) => each.id === sweep && each.awaitsApproval);

  propose(`Approve sweep ${id}`, async () => {
    const shown = await api.patiently(api.status);
    const sweep = waitingIn(shown);
    if (!sweep) throw new Error("it no longer awaits approval.");
    const leftMs = Number(sweep.dueInMs);
    const plan = await planApproval(id);
    const when = leftMs ? `when the window ends, in ${time(leftMs)}` : "at once";
    return {
      effects: [
        warning(`${plan ? amountIn(plan) : `About ${objects(sweep.objects)}`} can then be reclaimed ${when}.`),
        ...(plan ? whatIsShared(plan, sweep, shown) : [warning("It is not known what this sweep shares with other detaches.")]),
        shown.pauses.length || shown.holds.length ? "Pauses and holds still apply." : "",
        `An approval cannot be withdrawn. ${FOR_GOOD}`,
      ],
      label: "Approve",
      async isStillTrue() {
        if (plan && !isWithin(plan, await planApproval(id))) return false;
        const status = await api.patiently(api.status);
        if (plan?.keptBy.some((other) => !waitingIn(status, other))) return false;
        const now = waitingIn(status);
        if (!now || Number(now.objects) > Number(sweep.objects)) return false;
        return (!leftMs || Number(now.dueInMs) > 0) && protectsAsShown(shown, status);
      },
      async act(ticket) {
        await api.approve(id, ticket);
        return { lines: ["The sweep is approved."] };
      },
    };
  });
}

/** An approval needs no collector, but its plan does. @param {string} id */
const planApproval = (id) => api.planApproval(id).catch(() => undefined);

/** @param {api.ApprovalPlan} plan */
const amountIn = ({ leastObjects, mostObjects }) =>
  (leastObjects === mostObjects ? "" : `Between ${count(leastObjects)} and `) + objects(mostObjects);

/** @param {api.ApprovalPlan} plan @param {api.Sweep} sweep @param {api.Status} status */
function whatIsShared({ leastObjects, keptBy, stranded }, sweep, { bodiesHoldIds }) {
  const more = Number(leastObjects) > Number(sweep.objects);
  const rescue = bodiesHoldIds ? "Only the application can then link them again" : "They can then be linked elsewhere";
  return [
    more ? `That is more than its own ${count(sweep.objects)}, because its orphans are the last to keep those of other commits.` : "",
    keptBy.length ? `What it shares with these sweeps stays until they are approved too: ${firstFew(keptBy)}.` : "",
    stranded.length ? warning(`These sweeps were cut from objects that go: ${firstFew(stranded)}. ${rescue}, but not undone.`) : "",
  ];
}

/** Whether no more is known to go than was shown. @param {api.ApprovalPlan} shown @param {api.ApprovalPlan | undefined} now */
const isWithin = (shown, now) =>
  now !== undefined &&
  Number(now.leastObjects) <= Number(shown.mostObjects) &&
  now.stranded.every((id) => shown.stranded.includes(id));

/** @returns {Promise<Look>} */
async function look() {
  const at = Date.now();
  // The status comes last, because a preview can take long.
  const preview = await api.patiently(() => api.preview({})).catch(() => undefined);
  return { at, preview, status: await api.patiently(api.status) };
}

/** @param {api.Status} status */
function whatFollows({ pauses, holds }) {
  if (pauses.length > 1) return `Reclaiming then waits for ${count(pauses.length - 1)} more.`;
  if (!holds.length) return "Reclaiming goes on at once.";
  const names = element("bdi", "words", holds.map((hold) => hold.name).join(", "));
  return element("span", "", "What a hold keeps stays until that hold ends, and only the rest can go. The holds are: ", names);
}

/** @param {api.Preview} preview @param {number} withinMs */
const due = ({ subtrees }, withinMs) => subtrees.filter((subtree) => !subtree.awaitsApproval && Number(subtree.dueInMs) <= withinMs);

/** @param {api.Preview | undefined} preview */
function whatIsDue(preview) {
  if (!preview) return [warning("It is not known how much is due: the trash cannot be listed.")];
  const { subtrees, complete, nextPage, totalObjects } = preview;
  const listed = total(due(preview, 0), "objects");
  const soon = total(due(preview, SOON_MS), "objects") - listed;
  // Any of the smaller detaches on later pages may be due as well.
  const most = listed + Math.max(0, Number(totalObjects) - total(subtrees, "objects"));
  const amount = nextPage ? `between ${count(listed)} and ${objects(most)}` : `${objects(listed)}, ${bytes(total(due(preview, 0), "bytes"))}`;
  return [
    `Due as soon as no pause stands: ${amount}, of ${objects(totalObjects)} in the trash.`,
    soon ? warning(`Within ${time(SOON_MS)}, ${objects(soon)} more will be due.`) : "",
    complete ? "" : warning("Not everything is counted yet, so more may go."),
  ];
}

/**
 * Whether the same pauses stand, no hold has ended, and the window is no shorter.
 * @param {api.Status} shown @param {api.Status} now
 */
const protectsAsShown = (shown, now) =>
  now.pauses.map(({ id }) => id).join() === shown.pauses.map(({ id }) => id).join() &&
  shown.holds.every(({ name }) => now.holds.some((hold) => hold.name === name)) &&
  Number(now.graceMs) >= Number(shown.graceMs);

/**
 * Whether the plan named all that is due now.
 * @param {Look} shown @param {Look} now
 */
function isDueAsShown({ at, preview: shown }, { status, preview: now }) {
  if (!shown || !now) return !shown && !now;
  const mayLackDueCommits = Date.now() - at >= Number(status.graceMs) || BigInt(now.judgedTid) < BigInt(shown.judgedTid);
  if (mayLackDueCommits && (now.nextPage || (shown.complete && !now.complete))) return false;

  const listed = new Set(shown.subtrees.map((subtree) => subtree.mark));
  const named = new Map(byCommit(due(shown, SOON_MS)).map((row) => [row.commit, row.objects]));
  /** @param {string} commit */
  const wasOnALaterPage = (commit) => Boolean(shown.nextPage) && !listed.has(commit) && BigInt(commit) <= BigInt(shown.judgedTid);
  return byCommit(due(now, 0)).every((row) => row.objects <= (named.get(row.commit) ?? 0) || wasOnALaterPage(row.commit));
}
