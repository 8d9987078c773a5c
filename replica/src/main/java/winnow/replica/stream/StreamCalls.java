package winnow.replica.stream;

import java.util.List;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.codec.Tag;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;

/** How replicas and relays take the committed log from a feed. */
public final class StreamCalls {
  /** How long a feed holds a pull that has nothing to take. Ticks come twice as often. */
  static final long HOLD_MS = 200;

  private StreamCalls() {}

  /** A feed's channels are addressed as if they were partitions. */
  static int channel(Role audience) {
    return switch (audience) {
      case STORE -> 0;
      case COLLECTOR -> 1;
      default -> 2;
    };
  }

  /**
   * Asks for some partitions' records after their positions.
   *
   * @param audience the role that asks, which picks the feed's channel
   * @param id names this pull for a {@link Hurry}
   * @param eager whether to answer as soon as the log moves, even with nothing for these partitions
   * @param positions for each of {@code partitions}
   */
  @RequestId(value = 0xc27314648a6e3d58L, cost = Cost.PROMPT)
  public record Pull(
      Role audience, long id, boolean eager, int[] partitions, List<Position> positions)
      implements Request<Answer> {
    @Override
    public int partition() {
      return channel(audience);
    }

    long after() {
      long lowest = Long.MAX_VALUE;
      for (Position position : positions) {
        lowest = Math.min(lowest, position.tid());
      }
      return lowest;
    }
  }

  /** Makes a pull that is being held eager. Unavailable if no such pull is held. */
  @RequestId(value = 0x3513d5b5e0f76273L, cost = Cost.PROMPT)
  public record Hurry(Role audience, long id) implements Request<Request.Done> {
    @Override
    public int partition() {
      return channel(audience);
    }
  }

  /**
   * Asks which partitions have a share of the commits after one TID and through another.
   * Unavailable unless the feed's tail has all of those, and the asker's position too.
   */
  @RequestId(value = 0xe46a1d8b27f39c05L, cost = Cost.PROMPT)
  public record GetWritten(Role audience, Position asker, long after, long through)
      implements Request<Written> {
    @Override
    public int partition() {
      return channel(audience);
    }
  }

  /** Ascending. It may name too many, and never too few. */
  public record Written(int[] partitions) {}

  /** Asks a ledger member where its log ends. */
  @RequestId(value = 0xbad0fc0649e1577eL, cost = Cost.PROMPT)
  public record GetHead() implements Request<Head> {}

  public record Head(Position position) {}

  /** The answer to a {@link Pull}. */
  public sealed interface Answer {}

  /**
   * All that the partitions get up to {@code through}. Some of it may lie before their positions.
   *
   * @param head where the feed's log ends
   * @param lagMs how far {@code through} is behind that, on the log's clock
   * @param leading whether the feed is the ledger's leader
   */
  @Tag(0)
  public record Records(long through, long head, long lagMs, boolean leading, List<Piece> pieces)
      implements Answer {
    public long bytesFor(int partition) {
      long bytes = 0;
      for (Piece piece : pieces) {
        bytes += piece.partition() == partition ? piece.bytes().length : 0;
      }
      return bytes;
    }
  }

  /** The feed no longer has what follows the lowest position. */
  @Tag(1)
  public record Gone(long position) implements Answer {}

  /** The position with this TID is of another history than the feed's. */
  @Tag(2)
  public record Diverged(long position) implements Answer {}

  /**
   * One batch's records for one partition, or its notices. {@link BatchSplitter} has the format.
   */
  public record Piece(int partition, byte[] bytes) {
    static final int NOTICES = -1;
  }
}
