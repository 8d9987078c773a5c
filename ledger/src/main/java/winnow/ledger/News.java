package winnow.ledger;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import winnow.model.IdSet;

/**
 * What the log did to objects between a gateway's position and the leader's. It keeps the gateway's
 * cache current.
 *
 * @param whole false if the leader cannot tell, or will not. The lists are then empty
 * @param after where they begin. They end where the log does
 * @param commits oldest first
 */
public record News(boolean whole, long after, List<Written> commits, List<IdSet> reclaimed) {
  public static final News GAP = new News(false, 0, List.of(), List.of());

  /** One commit. Each object that it wrote is in exactly one of the three lists. */
  public record Written(long tid, long[] created, long[] replaced, List<Content> contents) {
    public Written withoutContents() {
      LongStream ids = contents.stream().mapToLong(Content::id);
      return contents.isEmpty()
          ? this
          : new Written(
              tid, created, LongStream.concat(Arrays.stream(replaced), ids).toArray(), List.of());
    }
  }

  /** All of an object's new version. */
  public record Content(long id, long[] refs, byte[] body) {}

  /**
   * How much a leader tells. No answer to a client may depend on these, so the simulator draws
   * them.
   *
   * @param mostGateways with more, none gets news. Each would cost the leader the whole log, and
   *     serve only its own small share of the reads
   * @param keptBytes a gateway that is further behind gets a gap
   * @param answerBytes a longer answer leaves out the contents, since a read waits for it
   * @param largestObject a larger one has no content in the news, and no gateway keeps it
   * @param contentBytesAMs the rate at which contents are kept
   */
  public record Tuning(
      int mostGateways, long keptBytes, long answerBytes, int largestObject, long contentBytesAMs) {
    public static final Tuning STANDARD = new Tuning(4, 4 << 20, 256 << 10, 16 << 10, 24 << 10);
  }
}
