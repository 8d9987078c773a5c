package winnow.model.log;

import winnow.model.Topology;
import winnow.model.codec.Tag;

/** A record that changes only the ledger's own state. No partition receives it. */
public sealed interface LedgerRecord extends LogRecord {
  /** Every id below {@code nextId} has been handed out. */
  @Tag(40)
  record Allocate(long nextId) implements LedgerRecord {}

  @Tag(41)
  record Placement(Topology topology) implements LedgerRecord {}

  /** The log may go up to {@code stores}; its references must stay above {@code index}. */
  @Tag(42)
  record Cut(long stores, long index) implements LedgerRecord {}

  /** Keeps the floor at {@code floor} until the log's clock reaches {@code untilMs}. */
  @Tag(43)
  record Hold(String name, long floor, long untilMs) implements LedgerRecord {}

  @Tag(44)
  record ReleaseHold(String name) implements LedgerRecord {}

  @Tag(45)
  record SetGrace(long graceMs) implements LedgerRecord {}

  /** A sweep of more than {@code objects} waits until it is approved or the limit is raised. */
  @Tag(46)
  record SetSweepLimit(long objects) implements LedgerRecord {}

  /**
   * How far the slowest index partition has come, so that a new leader knows it with every
   * collector down. The clock readings are as in a heartbeat.
   */
  @Tag(47)
  record Analysed(long position, long clockMs, long settledMs) implements LedgerRecord {}

  /** An audit ran to its end. {@code findings} is empty if it was clean. */
  @Tag(48)
  record Audited(String findings) implements LedgerRecord {}

  /** The index must be built from the stores. Sweeps are refused until it has been. */
  @Tag(49)
  record WantRebuild(String reason) implements LedgerRecord {}

  /** The index that was begun at {@code marker} is whole, and its garbage is queued. */
  @Tag(50)
  record Rebuilt(long marker) implements LedgerRecord {}

  /**
   * The first record after a forced recovery. Its TID is above {@code aboveTid}, and ids go on from
   * {@code nextId}, so that none from the lost part of the log is given again.
   */
  @Tag(60)
  record Epoch(long aboveTid, long nextId) implements LedgerRecord {}
}
