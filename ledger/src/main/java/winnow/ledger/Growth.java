package winnow.ledger;

/**
 * How some writes change the space that their objects take, which decides whether a full disk takes
 * them. Bytes count 8 for a reference.
 *
 * @param added how many references they add
 */
public record Growth(long written, long replaced, long added, boolean drops, boolean creates) {
  public static final Growth NONE = new Growth(0, 0, 0, false, false);

  /** A body that holds ids grows by a name or a key for each object that is linked again. */
  private static final int BODY_BYTES_A_LINK = 4_096;

  /**
   * A detach may leave a small object in the place of a large one, as emptying an attachment does.
   */
  private static final int BYTES_A_DETACH_MAY_ADD = 128;

  public Growth plus(Growth other) {
    return new Growth(
        written + other.written,
        replaced + other.replaced,
        added + other.added,
        drops || other.drops,
        creates || other.creates);
  }

  /** False only if they give space back, or undo a detach. */
  public boolean grows() {
    // A replaced version stays for a window, so even a rewrite of the same size takes space.
    boolean shrinks = written <= (drops ? replaced + BYTES_A_DETACH_MAY_ADD : replaced / 2);
    boolean relinks = !creates && added > 0 && written - replaced <= BODY_BYTES_A_LINK * added;
    return !shrinks && !relinks;
  }
}
