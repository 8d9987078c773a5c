package winnow.consensus.restart;

/** What a member knows about its own disk. */
public enum Condition {
  /** New or wiped, and not proven since. */
  EMPTY,
  /** Entries were lost to damage, and the member has not been proven since. */
  DAMAGED,
  /** Nothing is visibly missing. The disk may still be an old copy of itself. */
  WHOLE
}
