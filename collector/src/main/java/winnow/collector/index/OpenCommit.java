package winnow.collector.index;

import java.util.Optional;
import winnow.collector.analyser.PackedUses;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.replica.Rows;
import winnow.runtime.Damaged;
import winnow.runtime.Keys;

/**
 * A commit that is being analysed. A save in the middle of it takes along all its uses, and how
 * many are done. So the rows can always be brought to their position without the log.
 */
final class OpenCommit {
  private static final byte[] USES = Keys.of('u');
  private static final byte[] PROGRESS = Keys.of('v');

  private final Rows stored;
  private final PackedUses uses;
  private long done;
  private boolean alarmed;
  private boolean isStored;

  OpenCommit(Rows stored, PackedUses uses) {
    this.stored = stored;
    this.uses = uses;
  }

  /** The commit at the copy's position, if the last save was in the middle of it. */
  static Optional<OpenCommit> savedIn(Rows stored) {
    byte[] progress = stored.get(PROGRESS);
    if (progress == null) {
      return Optional.empty();
    }
    byte[] uses = stored.get(USES);
    if (uses == null) {
      throw new Damaged("the index has lost the commit that it was analysing");
    }
    OpenCommit commit = new OpenCommit(stored, new PackedUses(uses));
    Decoder in = new Decoder(progress);
    commit.done = in.number();
    commit.alarmed = in.number() != 0;
    commit.isStored = true;
    return Optional.of(commit);
  }

  PackedUses uses() {
    return uses;
  }

  /** How many of the uses the rows show. */
  long done() {
    return done;
  }

  /** Whether the alarm was raised when it was saved. No report leaves in the middle of a commit. */
  boolean wasAlarmed() {
    return alarmed;
  }

  void advance() {
    done++;
  }

  void flush(Alarm alarm) {
    if (!isStored) {
      stored.put(USES, uses.bytes());
      isStored = true;
    }
    stored.put(PROGRESS, new Encoder().number(done).number(alarm.isRaised() ? 1 : 0).toArray());
  }

  void finish() {
    if (isStored) {
      stored.delete(USES);
      stored.delete(PROGRESS);
    }
  }
}
