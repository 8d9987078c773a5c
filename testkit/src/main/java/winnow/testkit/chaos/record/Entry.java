package winnow.testkit.chaos.record;

import com.google.protobuf.Message;

/** One thing that happened. Times are microseconds since the run began, on one monotonic clock. */
public sealed interface Entry {
  long SECOND = 1_000_000;

  /**
   * One attempt at a call, with each body replaced by its {@link Digest}.
   *
   * @param reply a {@code Failure} if the call was refused or went unanswered
   */
  record Call(int gateway, long sent, long received, Message request, Message reply)
      implements Entry {
    /** In place of a gateway: the whole of a call through the Java client. */
    public static final int JAVA_CLIENT = -1;
  }

  /** What the run itself did, or saw from outside. */
  record Note(long at, Kind kind, String subject, String detail) implements Entry {}

  enum Kind {
    BEGAN,
    FAULT,
    REPAIRED,
    RECOVERED,
    NOT_RECOVERED,
    NODE_STOPPED,
    /** The window of a very large subtree has ended. The subject is its number of objects. */
    BURST,
    LOAD_ENDED,
    /** The collector has had its time. The status and every id are now read once more. */
    LAST_LOOK
  }
}
