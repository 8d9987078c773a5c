package winnow.testkit.chaos.record;

import com.google.protobuf.Message;
import it.unimi.dsi.fastutil.longs.LongList;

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

    /** Gateways that were called in JSON are numbered from here. */
    public static final int FIRST_JSON = 1000;
  }

  /**
   * A finished export.
   *
   * @param objects as its last line declares
   * @param reclaimed each run's first id and then its length
   * @param sums of its objects; see {@link Sums#pairs}
   */
  record Export(
      long sent,
      long received,
      long tid,
      long nextId,
      long objects,
      LongList reclaimed,
      LongList sums)
      implements Entry {}

  /**
   * What a backup restored.
   *
   * @param newest whether the backup had caught up, after {@code state} was sent for
   */
  record Restored(boolean newest, Export state) implements Entry {}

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
    EXPORT_FAILED,
    BACKUP_FAILED,
    LOAD_ENDED,
    /** The collector has had its time. The status and every id are now read once more. */
    LAST_LOOK
  }
}
