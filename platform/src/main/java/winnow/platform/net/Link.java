package winnow.platform.net;

import java.util.function.Consumer;

/** A way to one node's handlers. Thread-safe. */
interface Link {
  /** Unless the answer is lost, {@code onAnswer} gets one reply or refusal, on any thread. */
  void send(Message request, Consumer<Message> onAnswer);

  /** Nobody waits for this call's answer any more. */
  default void abandon(long call) {}
}
