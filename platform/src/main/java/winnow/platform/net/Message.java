package winnow.platform.net;

import java.nio.charset.StandardCharsets;

/**
 * A request, or what answers it, in its encoded form.
 *
 * @param call chosen by the caller, and repeated in the answer
 * @param type with {@code partition}, names a request's handler; 0 in an answer
 */
record Message(Kind kind, long call, long type, int partition, byte[] body) {
  /** What keeping a message costs beyond its body, so that empty ones count toward limits too. */
  private static final int OVERHEAD_BYTES = 200;

  /** The order is part of the protocol. */
  enum Kind {
    REQUEST,
    REPLY,
    REFUSAL,
    PING,
    PONG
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
