package winnow.testkit.bench;

/** A node that a run may kill again and again. */
public enum Victim {
  /** The collector that sweeps the partition of the detached subtree's top. */
  COORDINATOR,
  /** The ledger's leader. */
  LEADER,
  /** The stores, in turn. */
  STORE
}
