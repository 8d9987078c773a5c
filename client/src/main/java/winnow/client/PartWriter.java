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
  private static final int MOST_OBJECTS = 100_000;
  private static final long MOST_BYTES = 32 << 20;

  /** A part holds up other commits while it is logged, so it gets an eighth of what it may have. */
  private static final int PARTS_A_REQUEST = 8;

  private final WinnowClient client;
  private final PrepareRequest.Builder prepare;
  private final StageRequest.Builder part;
  private long bytes;

  private PartWriter(WinnowClient client, PrepareRequest whole) {
    this.client = client;
    prepare = whole.toBuilder().clearWrites().clearChecks();
    part =
        StageRequest.newBuilder().setRequestId(whole.getRequestId()).setLeaseMs(whole.getLeaseMs());
  }

  /** Prepares a transaction, in parts if need be, and returns the request that renews it. */
  static PrepareRequest prepare(WinnowClient client, PrepareRequest whole) {
    if (Math.max(whole.getWritesCount(), whole.getChecksCount()) <= MOST_OBJECTS
        && whole.getWritesList().stream().mapToLong(PartWriter::bytesOf).sum() <= MOST_BYTES) {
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
      for (int at = 0; at < ids.length; at += MOST_OBJECTS) {
        KeepRequest.Builder some = KeepRequest.newBuilder();
        Arrays.stream(ids).skip(at).limit(MOST_OBJECTS).forEach(some::addIds);
        client.keep(some.build());
      }
    } catch (WinnowException e) {
      refusal.addSuppressed(e);
    }
  }

  private StageRequest.Builder partWithRoomFor(long more) {
    int objects = part.getWritesCount() + part.getChecksCount();
    if (objects >= MOST_OBJECTS / PARTS_A_REQUEST
        || (objects > 0 && bytes + more > MOST_BYTES / PARTS_A_REQUEST)) {
      send();
    }
    bytes += more;
    return part;
  }

  private void send() {
    prepare.addParts(client.stage(part.build()).getPart());
    part.clearWrites().clearChecks();
    bytes = 0;
  }

  private static long bytesOf(Write write) {
    return write.getData().size() + (long) Long.BYTES * write.getRefsCount();
  }
}
