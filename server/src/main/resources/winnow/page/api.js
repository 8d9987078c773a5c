// The calls that the page makes, with this tab's token. 64-bit numbers arrive as strings.

/**
 * @typedef {{name: string, role: string, rack: string, totalBytes: string, address: string, up: boolean, draining: boolean, copies: number,
 *   serving: number, version: string, freeBytes: string, counters: Record<string, string>}} ClusterNode
 * @typedef {{id: string, objects: string, ageMs: string, sealed: boolean,
 *   awaitsApproval: boolean, dueInMs: string, top: string}} Sweep
 * @typedef {{commit: string, top: string, objects: string, counted: boolean, dueInMs: string,
 *   awaitsApproval: boolean, foundByRebuild: boolean}} Detach
 * @typedef {{name: string, floor: string, remainingMs: string}} Hold
 * @typedef {{id: string, reason: string}} Pause
 * @typedef {{summary: string, promiseKept: boolean, healthy: boolean, blockers: string[],
 *   graceMs: string, analysisLagMs: string, reclaimLagMs: string, purgeLagMs: string,
 *   erasureLagMs: string, commits: string, objectsReclaimed: string, bytesReclaimed: string, partitions: number,
 *   leader: string, nodes: ClusterNode[], sweeps: Sweep[], holds: Hold[], detaches: Detach[],
 *   pauses: Pause[], bodiesHoldIds: boolean, bodies?: {live: string, trash: string, oldVersions: string},
 *   survives: string, needed: {name: string, isRack: boolean, leaves: string}[]}} Status
 * @typedef {{fate: string, summary: string, path: string[], omittedSteps?: string, cutOff?: string,
 *   formerParent?: string, detachedBy?: string, id?: string, top?: string, mark?: string,
 *   author?: string, note?: string}} Explanation
 * @typedef {{top: string, tops: string, objects: string, bytes: string, detachedBy: string, dueInMs: string,
 *   counted: boolean, bytesCounted: boolean, awaitsApproval: boolean, mark: string, keptBySweep: string,
 *   author: string, note: string, droppedBy?: string}} Subtree
 * @typedef {{subtrees: Subtree[], totalObjects: string, totalBytes: string, complete: boolean,
 *   nextPage: string, judgedTid: string}} Preview
 * @typedef {{written: string[], reclaimed: string[], skipped: string[], inBoth: string[]}} UndoEffect
 * @typedef {UndoEffect & {tid: string, incomplete: boolean}} Undone
 * @typedef {{tid: string, linksOnly?: boolean, skipConflicts?: boolean}} Undo
 * @typedef {UndoEffect & {unlinked: string[], linked: string[]}} UndoPlan
 * @typedef {{undo: Undo} | {relink: {id: string, under: string}} | {relinkCommit: {commit: string, under: string}}} Rescue
 * @typedef {{outcome: string, summary: string, id: string, waiting: string}} Verdict
 * @typedef {{leastObjects: string, mostObjects: string, keptBy: string[], stranded: string[]}} ApprovalPlan
 */

const PATIENCE_MS = 8000;
const LONG_PATIENCE_MS = 60_000;
const REPEAT_FOR_MS = 25_000;

/** A call that failed. `code` is the API's name for the error. */
export class Failure extends Error {
  /** @param {string} code @param {string} message */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/** @param {unknown} error @param {string} code */
export const is = (error, code) => error instanceof Failure && error.code === code;

/**
 * Repeats a call that changes nothing, so that an election does not fail it.
 * @template T @param {() => Promise<T>} ask
 */
export async function patiently(ask) {
  const deadline = performance.now() + REPEAT_FOR_MS;
  for (;;) {
    try {
      return await ask();
    } catch (error) {
      if (!is(error, "UNAVAILABLE") || performance.now() > deadline) throw error;
    }
    await new Promise((resume) => setTimeout(resume, 500));
  }
}

export const token = () => sessionStorage.getItem("token");

/** @returns {Promise<Status>} */
export const status = () => call("status", {}, PATIENCE_MS);

/** @param {string} id @returns {Promise<Explanation>} */
export const explain = (id) => call("explain", { id });

/**
 * @typedef {{author?: string, parent?: string, id?: string}} Search
 * @param {Search & {commits?: number, page?: string, sort?: string, lastMs?: string, candidates?: number}} request
 * @returns {Promise<Preview>}
 */
export const preview = (request) => call("preview", request);

/** @returns {Promise<{ticket: string}>} */
export const ticket = () => call("ticket", {});

/** @param {string} reason @param {string} ticket */
export const pause = (reason, ticket) => call("pause", { reason, ticket });

/** @param {string} pause @param {string} ticket */
export const resume = (pause, ticket) => call("resume", { pause, ticket, ifNext: true });

/** @param {string} sweep @param {string} ticket */
export const approve = (sweep, ticket) => call("approve-sweep", { sweep, ticket, ifNext: true });

/** @param {string} sweep @returns {Promise<ApprovalPlan>} */
export const planApproval = (sweep) => call("plan-approval", { sweep });

/** @param {string} id @param {string} under @param {string} ticket @returns {Promise<{tid: string}>} */
export const relink = (id, under, ticket) => call("relink", { id, under, ticket });

/** @param {string} commit @param {string} under @param {string} ticket @returns {Promise<{tid: string}>} */
export const relinkCommit = (commit, under, ticket) => call("relink-commit", { commit, under, ticket });

/** @param {Undo} request @returns {Promise<UndoPlan>} */
export const planUndo = (request) => call("plan-undo", request);

/** @param {Undo} request @param {string} ticket @returns {Promise<Undone>} */
export const undo = (request, ticket) => call("undo", { ...request, ticket });

/** @param {Rescue} rescue @param {string} tid of its reply @returns {Promise<Verdict>} */
export const checkRescue = (rescue, tid) => call("check-rescue", { ...rescue, tid });

/** @param {string} name @param {object} request */
async function call(name, request, patienceMs = LONG_PATIENCE_MS) {
  if (!/^[!-~]+$/.test(token() ?? "")) {
    throw new Failure("UNAUTHENTICATED", "a token is printable ASCII without spaces");
  }
  let response, reply;
  try {
    response = await fetch(`v1/${name}`, {
      method: "POST",
      headers: { Authorization: `Bearer ${token()}` },
      body: JSON.stringify(request),
      signal: AbortSignal.timeout(patienceMs),
    });
    reply = await response.json();
  } catch {
    throw new Failure("UNAVAILABLE", "The gateway that served this page cannot be reached.");
  }
  if (!response.ok) {
    // A proxy's own error has no name, and leaves the outcome open.
    throw new Failure(reply.error ?? "UNAVAILABLE", reply.fact ?? reply.message ?? `HTTP status ${response.status}`);
  }
  return reply;
}
