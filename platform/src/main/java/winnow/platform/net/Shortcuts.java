package winnow.platform.net;

import java.util.HashMap;
import java.util.Map;

/**
 * Which of a peer's loops one loop should call directly. Only speed depends on it. A direct
 * connection costs both loops a handshake and all of its socket work, so it is for calls that are
 * frequent and small.
 */
final class Shortcuts {
  static final int NONE = -1;

  private static final int FREQUENT_ANSWERS = 32;

  record Target(String address, long type, int partition) {}

  private record Answerer(int loop, int answers) {}

  private final Map<Target, Answerer> answerers = new HashMap<>();

  int loopFor(Target target, Message request) {
    Answerer answerer = answerers.get(target);
    return answerer != null && answerer.answers == FREQUENT_ANSWERS && isSmall(request)
        ? answerer.loop
        : NONE;
  }

  void answered(Target target, Message answer) {
    if (answer.kind() != Message.Kind.REPLY || !isSmall(answer)) {
      answerers.remove(target);
      return;
    }
    Answerer before = answerers.get(target);
    int answers = before != null && before.loop == answer.partition() ? before.answers : 0;
    if (answers < FREQUENT_ANSWERS) {
      answerers.put(target, new Answerer(answer.partition(), answers + 1));
    }
  }

  private static boolean isSmall(Message message) {
    return message.body().length <= 4 * Frames.PIECE_BYTES;
  }
}
