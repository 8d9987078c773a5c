package winnow.model.log;

import java.util.Arrays;
import winnow.model.ReferenceDiff;

/**
 * One object's new state, with what it takes to know its previous references.
 *
 * @param size the body's length, which stays when the body is left out
 */
public record Write(long id, boolean creates, long[] refs, Splice undo, int size, byte[] body) {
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

  Write withoutBody() {
    return new Write(id, creates, refs, undo, size, NO_BODY);
  }

  /** An object's size as the limits count it. */
  public static long bytes(long[] refs, int bodySize) {
    return (long) Long.BYTES * refs.length + bodySize;
  }
}
