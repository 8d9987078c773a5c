package winnow.model.log;

import java.util.Arrays;
import winnow.model.ReferenceDiff;
import winnow.model.codec.Since;

/**
 * One object's new state, with what it takes to know its previous references.
 *
 * <p>An edit leaves out the references that stay. It reads like a write that replaces the dropped
 * ids by the added ones, so whoever needs only the difference can treat the two alike.
 *
 * @param isEdit whether {@code refs} are appended to the list, which lacks them all, and every
 *     reference to the {@link #previousRefs} is removed, which it has all
 * @param size the body's length, which stays when the body is left out
 */
public record Write(
    long id,
    boolean creates,
    long[] refs,
    Splice undo,
    int size,
    byte[] body,
    @Since(4) boolean isEdit) {
  private static final byte[] NO_BODY = {};

  /**
   * The previous references are the first {@code head}, {@code middle}, and the last {@code tail}.
   */
  public record Splice(int head, long[] middle, int tail) {
    static Splice between(long[] before, long[] after) {
      int shorter = Math.min(before.length, after.length);
      int mismatch = Arrays.mismatch(before, after);
      int head = mismatch < 0 ? shorter : mismatch;
      int tail = ReferenceDiff.commonTail(before, after, head);
      return new Splice(head, Arrays.copyOfRange(before, head, before.length - tail), tail);
    }

    public long[] applyTo(long[] after) {
      long[] before = Arrays.copyOf(after, head + middle.length + tail);
      System.arraycopy(middle, 0, before, head, middle.length);
      System.arraycopy(after, after.length - tail, before, before.length - tail, tail);
      return before;
    }
  }

  public Write(long id, boolean creates, long[] refs, Splice undo, int size, byte[] body) {
    this(id, creates, refs, undo, size, body, false);
  }

  /** The body is the one that the object has. Each version has its own copy of it. */
  public static Write editing(long id, long[] dropped, long[] added, byte[] body) {
    return new Write(id, false, added, new Splice(0, dropped, 0), body.length, body, true);
  }

  public static Write creating(long id, long[] refs, byte[] body) {
    return new Write(id, true, refs, new Splice(0, new long[0], 0), body.length, body);
  }

  public static Write replacing(long id, long[] previousRefs, long[] refs, byte[] body) {
    return new Write(id, false, refs, Splice.between(previousRefs, refs), body.length, body);
  }

  public long[] previousRefs() {
    return undo.applyTo(refs);
  }

  public ReferenceDiff diff() {
    return ReferenceDiff.of(id, previousRefs(), refs);
  }

  public Write withoutBody() {
    return new Write(id, creates, refs, undo, size, NO_BODY, isEdit);
  }

  /** An object's size as the limits count it. */
  public static long bytes(long[] refs, int bodySize) {
    return (long) Long.BYTES * refs.length + bodySize;
  }
}
