// How every undo and relink ends: the cluster checks all that it was meant to bring back.

import * as api from "./api.js";
import { reason } from "./text.js";
import { forgetUndone, noteUndone } from "./trash.js";

const NOT_KNOWN = "It is not known whether the root reaches all of it. Look at the trash before you resume.";

/**
 * A rescue needs no collector, but this check does, so the outcome does not wait for it.
 * @param {api.Rescue} rescue @param {string} tid of its reply @param {string} [commit] whose row it should empty
 * @returns {Promise<string>} why the rescue may not have been enough, or an empty text
 */
export async function doubtAfter(rescue, tid, commit) {
  if (commit) noteUndone(commit);
  try {
    const { outcome, summary, waiting } = await api.patiently(() => api.checkRescue(rescue, tid));
    if (outcome === "KEPT") return "";
    if (commit) forgetUndone(commit);
    if (outcome !== "STILL_DETACHED") return `${NOT_KNOWN} ${summary}`;
    return `Still detached: ${summary}${waiting === "0" ? "" : " Press Undo on its row to give what is left a new parent."}`;
  } catch (error) {
    return `${NOT_KNOWN} ${reason(error)}`;
  }
}
