package winnow.collector.analyser;

import winnow.model.ReferenceDiff;

/**
 * All that one commit did to one object.
 *
 * @param size the body's length, if the commit created or wrote the object
 * @param via the likeliest of the new referrers to lead to the root; {@code id} if there is none
 * @param viaIsNewborn whether {@code via} was created holding the reference, as a child with a
 *     parent pointer is
 * @param depth if it is created: how far it lies below an older object, or below its top
 */
public record Use(
    long id,
    Kind kind,
    int size,
    ReferenceDiff referents,
    ReferenceDiff referrers,
    long via,
    boolean viaIsNewborn,
    int depth) {

  /** How the commit used the object. The order is part of the stream's format. */
  public enum Kind {
    /** Created, and reached within the commit from an older object or from one that is adrift. */
    CREATED,
    /** Created as the top of what no older object reaches. It stands for all below it. */
    CREATED_ADRIFT,
    WRITTEN,
    /** Only references to it changed. */
    REFERRED
  }

  static Use referred(long id, ReferenceDiff referrers, long via, boolean viaIsNewborn) {
    return new Use(id, Kind.REFERRED, 0, ReferenceDiff.NONE, referrers, via, viaIsNewborn, 0);
  }

  /** Whether the commit may have orphaned the object. */
  public boolean makesCandidate() {
    return referrers.dropped().length > 0 || kind == Kind.CREATED_ADRIFT;
  }

  public boolean creates() {
    return kind == Kind.CREATED || kind == Kind.CREATED_ADRIFT;
  }
}
