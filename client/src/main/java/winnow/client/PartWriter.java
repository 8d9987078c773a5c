package winnow.client;

import winnow.v1.Failure;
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
      whole
          .getWritesList()
          .forEach(write -> writer.partWithRoomFor(bytesOf(write)).addWrites(write));
      whole.getChecksList().forEach(check -> writer.partWithRoomFor(0).addChecks(check));
      writer.send();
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
