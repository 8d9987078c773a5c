package winnow.replica;

/**
 * What a node's copies take memory for. Each use has a share of its own. Work may wait, on any
 * node, only for a use that comes later here, so no two turns wait for each other.
 */
public enum MemoryUse {
  /** Audits, builds of the index, new copies, and checking and moving bodies. */
  BACKGROUND,
  /** Answers to gateways, exports, backups and new copies. */
  ANSWERS,
  /** Bodies that another copy's repair has asked for. */
  REPAIRS,

  /** Shares of the log with a large {@link Expansion}, until their changes are saved. */
  APPLYING
}
