package winnow.platform.net;

import java.nio.charset.StandardCharsets;
import winnow.runtime.CallAdmission;

/**
 * A request, or what answers it, in its encoded form.
 *
 * @param call chosen by the caller, and repeated in the answer. See {@link #callNumber}
 * @param type with {@code partition}, names a request's handler; 0 in an answer
 */
record Message(Kind kind, long call, long type, int partition, byte[] body) {
  /** What keeping a message costs beyond its body, so that empty ones count toward limits too. */
  private static final int OVERHEAD_BYTES = 200;

  /** The bits of a call's number that count calls. They come round again after 10^12. */
  private static final int COUNT_BITS = 40;

  /** The order is part of the protocol. */
  enum Kind {
    REQUEST,
    REPLY,
    REFUSAL,
    PING,
    PONG
  }

  /**
   * A call's number has its timeout in the upper bits, if it fits there, as up to 4.6 hours do. So
   * every release can read the frame, and one that only counts its calls states no timeout.
   */
  static long callNumber(long count, long timeoutMillis) {
    long stated =
        timeoutMillis < 1L << (Long.SIZE - COUNT_BITS)
            ? Math.max(1, timeoutMillis)
            : CallAdmission.NO_TIMEOUT;
    return stated << COUNT_BITS | (count & ((1L << COUNT_BITS) - 1));
  }

  /** How long the caller of a request waits, or {@link CallAdmission#NO_TIMEOUT}. */
  long patienceMs() {
    return call >>> COUNT_BITS;
  }

  static Message signal(Kind kind) {
    return new Message(kind, 0, 0, 0, new byte[0]);
  }

  Message reply(byte[] result) {
    return new Message(Kind.REPLY, call, 0, 0, result);
  }

  static Message refusal(long call, String reason) {
    return new Message(Kind.REFUSAL, call, 0, 0, reason.getBytes(StandardCharsets.UTF_8));
  }

  /** The schema version with which the body of a request or a reply begins. */
  int schema() {
    return body.length == 0 ? 0 : body[0];
  }

  String reason() {
    return new String(body, StandardCharsets.UTF_8);
  }

  long weight() {
    return (long) body.length + OVERHEAD_BYTES;
  }
}
