package winnow.client;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.v1.Edit;
import winnow.v1.Failure;
import winnow.v1.KeepRequest;
import winnow.v1.PrepareRequest;
import winnow.v1.StageRequest;
import winnow.v1.Write;

/** Stages a transaction that is too large for one request. */
final class PartWriter {
  private static final int MOST_IDS_KEPT = 100_000;

  /** The limits of a transaction. The cluster would say so only after all that had been sent. */
  private static final long MOST_BYTES = 2L << 30;

  private static final int MOST_OBJECTS = 2_500_000;

  /** A request holds up other commits while it is logged, and the smallest node must hold it. */
  private static final long WEIGHT_OF_A_REQUEST = 4 << 20;

  private static final long WEIGHT_OF_A_PART = 1 << 20;
  private static final int WEIGHT_OF_AN_OBJECT = 200;

  private final WinnowClient client;
  private final PrepareRequest.Builder prepare;
  private final StageRequest.Builder part;
  private long weight;

  private PartWriter(WinnowClient client, PrepareRequest whole) {
    this.client = client;
    prepare = whole.toBuilder().clearWrites().clearChecks();
    part =
        StageRequest.newBuilder().setRequestId(whole.getRequestId()).setLeaseMs(whole.getLeaseMs());
  }

  /** Prepares a transaction, in parts if need be, and returns the request that renews it. */
  static PrepareRequest prepare(WinnowClient client, PrepareRequest whole) {
    long bytes = whole.getWritesList().stream().mapToLong(PartWriter::bytesOf).sum();
    if (bytes > MOST_BYTES
        || Math.max(whole.getWritesCount(), whole.getChecksCount()) > MOST_OBJECTS) {
      throw new WinnowException(
          Failure.newBuilder()
              .setError(Failure.Error.TOO_LARGE)
              .setMessage(
                  "%d bytes, %d writes and %d checks in one transaction; the limit is %d bytes, %d writes and as many checks"
                      .formatted(
                          bytes,
                          whole.getWritesCount(),
                          whole.getChecksCount(),
                          MOST_BYTES,
                          MOST_OBJECTS))
              .build());
    }
    long objects = (long) whole.getWritesCount() + whole.getChecksCount();
    if (bytes + WEIGHT_OF_AN_OBJECT * objects <= WEIGHT_OF_A_REQUEST) {
      client.prepare(whole);
      return whole;
    }
    PartWriter writer = new PartWriter(client, whole);
    try {
      writer.stage(whole);
      PrepareRequest request = writer.prepare.build();
      client.prepare(request);
      return request;
    } catch (WinnowException e) {
      if (e.error() != Failure.Error.UNAVAILABLE) {
        // A refusal leaves the parts in the ledger until their lease ends.
        client.abort(whole.getRequestId());
      }
      throw e;
    }
  }

  private void stage(PrepareRequest whole) {
    try {
      whole.getWritesList().forEach(write -> partWithRoomFor(bytesOf(write)).addWrites(write));
      whole.getChecksList().forEach(check -> partWithRoomFor(0).addChecks(check));
      send();
    } catch (WinnowException e) {
      if (e.error() == Failure.Error.UNAVAILABLE) {
        keepTargetsOf(whole, e);
      }
      throw e;
    }
  }

  /** A full disk may have refused a part, and the cluster has not seen what the others link. */
  private void keepTargetsOf(PrepareRequest whole, WinnowException refusal) {
    Set<Long> created =
        whole.getWritesList().stream()
            .filter(write -> write.getVersion() == 0)
            .map(Write::getId)
            .collect(Collectors.toSet());
    long[] ids =
        Stream.concat(
                whole.getWritesList().stream().map(Write::getRefsList),
                whole.getEditsList().stream().map(Edit::getAddList))
            .flatMap(List::stream)
            .distinct()
            .filter(id -> !created.contains(id))
            .mapToLong(id -> id)
            .toArray();
    try {
      for (int at = 0; at < ids.length; at += MOST_IDS_KEPT) {
        KeepRequest.Builder some = KeepRequest.newBuilder();
        Arrays.stream(ids).skip(at).limit(MOST_IDS_KEPT).forEach(some::addIds);
        client.keep(some.build());
      }
    } catch (WinnowException e) {
      refusal.addSuppressed(e);
    }
  }

  private StageRequest.Builder partWithRoomFor(long more) {
    if (weight >= WEIGHT_OF_A_PART || (weight > 0 && weight + more > WEIGHT_OF_A_REQUEST)) {
      send();
    }
    weight += more + WEIGHT_OF_AN_OBJECT;
    return part;
  }

  private void send() {
    prepare.addParts(client.stage(part.build()).getPart());
    part.clearWrites().clearChecks();
    weight = 0;
  }

  private static long bytesOf(Write write) {
    return write.getData().size() + (long) Long.BYTES * write.getRefsCount();
  }
}
