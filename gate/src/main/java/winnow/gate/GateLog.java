package winnow.gate;

import winnow.model.IdSet;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LogRecord;

/** What a {@link SweepGate} needs from the leader that embeds it. Only one method may wait. */
public interface GateLog {
  /** Orders the record, and returns its TID. All that follows is decided as if it will commit. */
  long append(LogRecord record);

  /** In a fiber: waits until all that has been appended has committed. */
  void awaitCommitted();

  /** The newest TID given. */
  long newest();

  /** The newest TID that has left the grace window. */
  long floor();

  /** Whether a longer window has taken in the floor, so that what was due must wait again. */
  default boolean isFloorInWindow() {
    return false;
  }

  /** When the floor should reach this TID, on the log's clock. */
  long dueMs(long horizon);

  int partitions();

  /** False under a pause or a hold, or while the index cannot be trusted. */
  boolean mayReclaim();

  /** The TID of the committed order that set the sweep limit, or 0. */
  long limitSetAt();

  /** Whether the commit's orphans wait for an operator, under the terms that have committed. */
  boolean needsApproval(JudgeRecord.Size size);

  /** Whether one of these is a top of a question that has committed, and stands. */
  boolean awaitsApproval(IdSet ids);

  /** How much memory the sets that are not yet due may take together. */
  long earlyBytes();

  /** A new set of the members that prepared transactions name. */
  default IdSet preparedAmong(OpenSet set) {
    return new IdSet();
  }

  /** These ids are reclaimed by the record that was just appended. The set will not change. */
  void reclaimed(IdSet ids);

  /** A sweep broke a rule that only faulty code or data can break. Reclaiming must stop. */
  void raiseAlarm(String reason);
}
