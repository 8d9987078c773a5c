// The two calls that the page makes. 64-bit numbers arrive as strings.

/**
 * @typedef {{name: string, address: string, up: boolean, draining: boolean, copies: number,
 *   serving: number, version: string, freeBytes: string, counters: Record<string, string>}} ClusterNode
 * @typedef {{id: string, objects: string, ageMs: string, sealed: boolean,
 *   awaitsApproval: boolean, dueInMs: string, top: string}} Sweep
 * @typedef {{commit: string, top: string, objects: string, counted: boolean, dueInMs: string,
 *   awaitsApproval: boolean, foundByRebuild: boolean}} Detach
 * @typedef {{name: string, floor: string, remainingMs: string}} Hold
 * @typedef {{summary: string, promiseKept: boolean, healthy: boolean, blockers: string[],
 *   graceMs: string, analysisLagMs: string, reclaimLagMs: string, purgeLagMs: string,
 *   erasureLagMs: string, commits: string, objectsReclaimed: string, bytesReclaimed: string, partitions: number,
 *   leader: string, nodes: ClusterNode[], sweeps: Sweep[], holds: Hold[], detaches: Detach[],
 *   pauseReason: string}} Status
 * @typedef {{fate: string, summary: string, path: string[], omittedSteps?: string, cutOff?: string,
 *   formerParent?: string}} Explanation
 */

const PATIENCE_MS = 8000;

export class WrongToken extends Error {}

/** @param {string} token @returns {Promise<Status>} */
export const status = (token) => call(token, "status", {});

/** @param {string} token @param {string} id @returns {Promise<Explanation>} */
export const explain = (token, id) => call(token, "explain", { id });

/** @param {string} token @param {string} name @param {object} request */
async function call(token, name, request) {
  if (!/^[!-~]+$/.test(token)) {
    throw new WrongToken("a token is printable ASCII without spaces");
  }
  let response, reply;
  try {
    response = await fetch(`v1/${name}`, {
      method: "POST",
      headers: { Authorization: `Bearer ${token}` },
      body: JSON.stringify(request),
      signal: AbortSignal.timeout(PATIENCE_MS),
    });
    reply = await response.json();
  } catch (cause) {
    throw new Error("The gateway that served this page cannot be reached.", { cause });
  }
  if (!response.ok) {
    throw response.status === 401 ? new WrongToken(reply.message) : new Error(reply.message);
  }
  return reply;
}
