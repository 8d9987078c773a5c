package winnow.backup.continuous;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.Random;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.model.IdSet;
import winnow.transfer.TransferFailure;
import winnow.v1.ExplainReply;
import winnow.v1.ExplainReply.Fate;
import winnow.v1.Failure;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;

/**
 * Finds those of a running database's objects that the root no longer reaches.
 *
 * <p>Explaining an object takes a call, and gives a path from the root. All that lies below that
 * path is reachable too, and one call reads hundreds of objects there. So after each few
 * explanations it looks at their siblings and cousins, for as long as that settles enough objects
 * to pay for the reading.
 */
final class DeletedAmong {
  private static final int EXPLAINED_AT_ONCE = 32;
  private static final int LEVELS_UP = 32;

  /** A call counts like so many more objects. */
  private static final int READS_A_CALL = 16;

  /** So many bytes count like one more. */
  private static final int BYTES_A_READ = 16 << 10;

  private static final int IDS_A_CALL = 500;
  private static final int FIRST_READS = 10_000;

  /** An error names fewer. */
  private static final int ENOUGH = 100;

  /** Each object that is settled earns the right to read so many more. */
  private static final int READS_AN_OBJECT = 8;

  private final LongFunction<ExplainReply> explain;
  private final Function<List<Long>, List<StoredObject>> read;
  private final IdSet unsettled;
  private final IdSet alreadyRead = new IdSet();
  private long mayRead = FIRST_READS;

  DeletedAmong(
      IdSet ids,
      LongFunction<ExplainReply> explain,
      Function<List<Long>, List<StoredObject>> read) {
    unsettled = ids.copy();
    this.explain = explain;
    this.read = read;
  }

  DeletedAmong(IdSet ids, WinnowClient client) {
    this(ids, client::explain, some -> readWhatFits(client, some));
  }

  /** An object that is too large to be read only settles nothing. */
  static List<StoredObject> readWhatFits(WinnowClient client, List<Long> ids) {
    try {
      return client.read(ReadRequest.newBuilder().addAllIds(ids).build()).getObjectsList();
    } catch (WinnowException e) {
      if (e.error() != Failure.Error.TOO_LARGE) {
        throw e;
      }
      int half = ids.size() / 2;
      return half == 0
          ? List.of()
          : Stream.of(ids.subList(0, half), ids.subList(half, ids.size()))
              .flatMap(some -> readWhatFits(client, some).stream())
              .toList();
    }
  }

  /** If there are very many, it gives only some. Throws unless each one's fate is known. */
  IdSet find() {
    IdSet deleted = new IdSet();
    // Ids that are close together have the same parents, and would all give the same path.
    PrimitiveIterator.OfLong turns =
        Arrays.stream(LongArrays.shuffle(unsettled.toArray(), new Random(0))).iterator();
    while (!unsettled.isEmpty() && deleted.size() < ENOUGH) {
      List<Long> next = new ArrayList<>();
      while (next.size() < EXPLAINED_AT_ONCE && !unsettled.isEmpty()) {
        long id = turns.nextLong();
        if (unsettled.remove(id)) {
          next.add(id);
        }
      }
      List<ExplainReply> replies =
          next.stream()
              .gather(Gatherers.mapConcurrent(EXPLAINED_AT_ONCE, this::requireFate))
              .toList();
      replies.stream().filter(it -> !isReachable(it)).forEach(it -> deleted.add(it.getId()));
      mayRead += (long) READS_AN_OBJECT * replies.size();
      for (int up = 1; up <= LEVELS_UP && mayRead > 0; up++) {
        settleBelow(ancestors(replies, up), up);
      }
    }
    return deleted;
  }

  private static IdSet ancestors(List<ExplainReply> replies, int up) {
    IdSet ancestors = new IdSet();
    replies.stream()
        .filter(it -> isReachable(it) && it.getPathCount() > up)
        .forEach(it -> ancestors.add(it.getPath(it.getPathCount() - 1 - up)));
    return ancestors;
  }

  private void settleBelow(IdSet reachable, int depth) {
    IdSet level = reachable;
    for (int i = 0; i < depth; i++) {
      IdSet unread = level.without(alreadyRead);
      level = new IdSet();
      while (!unread.isEmpty() && !unsettled.isEmpty() && mayRead > 0) {
        IdSet some = unread.take((int) Math.min(mayRead, IDS_A_CALL));
        alreadyRead.addAll(some);
        mayRead -= READS_A_CALL + some.size();
        for (StoredObject object : read.apply(Longs.asList(some.toArray()))) {
          mayRead -= object.getSerializedSize() / BYTES_A_READ;
          for (long ref : object.getRefsList()) {
            level.add(ref);
            mayRead += unsettled.remove(ref) ? READS_AN_OBJECT : 0;
          }
        }
      }
    }
  }

  private ExplainReply requireFate(long id) {
    ExplainReply reply;
    try {
      reply = explain.apply(id);
    } catch (WinnowException e) {
      throw notKnown(id, "The check failed: " + e.getMessage());
    }
    if (reply.getFate() == Fate.UNDECIDED) {
      throw notKnown(id, "The check had no time to look everywhere");
    }
    return reply;
  }

  private static boolean isReachable(ExplainReply reply) {
    return reply.getFate() == Fate.REACHABLE;
  }

  private static TransferFailure notKnown(long id, String reason) {
    return new TransferFailure(
        "the objects refer to %d, and it is not known whether that was deleted too. With --with-parents they are restored either way. %s"
            .formatted(id, reason));
  }
}
