package winnow.replica.pacing;

/**
 * How much a piece of background work on the disk may cost commits. Whatever its class, work takes
 * the disk once it is minutes past its deadline.
 */
public enum DiskWork {
  /** Nobody waits for it. It yields as soon as commits are a little slower than usual. */
  ROUTINE,

  /**
   * The space of a large set waits for it. It goes on while commits are a little slower than usual,
   * and yields before they take twice as long.
   */
  AWAITED,

  /** It returns much space in a moment, or is in the way of work that does. It never yields. */
  BRIEF
}
