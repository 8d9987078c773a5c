package winnow.server.api.calls;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.linecorp.armeria.common.HttpResponse;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.gateway.Database.Named;
import winnow.ledger.feed.ChangePage;
import winnow.model.HistoryId;
import winnow.server.api.Call;
import winnow.server.api.Lanes;
import winnow.server.api.Rejection;
import winnow.server.api.clients.ReplyStream;
import winnow.server.api.encoding.GrpcEncoding;
import winnow.v1.ChangesReply;
import winnow.v1.ChangesRequest;
import winnow.v1.WinnowGrpc;

/** Serves the change feed: as a long poll in either encoding, and as a gRPC stream. */
public final class ChangeCalls {
  private static final int DEFAULT_LIMIT = 1_000;
  private static final int DEFAULT_STREAM_LIMIT = 10_000;
  private static final int DEFAULT_STREAM_WAIT_MS = 1_000;
  private static final int BYTES_PER_COMMIT = 48;

  /** A part of the feed. The same TIDs always give the same commits. */
  private record Stretch(long after, long through, HistoryId history) {}

  private final Lanes lanes;

  /**
   * Streams that keep up all want the same stretch next, so it is encoded once. A frame stays only
   * while a stream holds it, and each such stream is charged for it.
   */
  private final Cache<Stretch, CompletableFuture<byte[]>> frames =
      CacheBuilder.newBuilder().weakValues().build();

  public ChangeCalls(Lanes lanes) {
    this.lanes = lanes;
  }

  public List<Call> calls() {
    return List.of(
        Call.holding(
            WinnowGrpc.getChangesMethod(),
            (request, exchange) ->
                read(request, exchange, DEFAULT_LIMIT, 0)
                    .thenCompose(
                        page -> exchange.encode(bytesOf(page.answer()), () -> reply(page)))),
        Call.holding(
            WinnowGrpc.getFollowChangesMethod(),
            (request, exchange) -> CompletableFuture.completedFuture(follow(request, exchange))));
  }

  /** The wait for a commit may outlast the token. */
  private CompletableFuture<Named<ChangePage>> read(
      ChangesRequest request, Call.Exchange exchange, int limit, int waitMs) {
    return lanes
        .runOnLast(
            database ->
                database.changes(
                    request.getAfter(),
                    RequestFields.historyIn(request.getHistory()),
                    request.getLimit() == 0 ? limit : Integer.toUnsignedLong(request.getLimit()),
                    request.getWaitMs() == 0
                        ? waitMs
                        : Integer.toUnsignedLong(request.getWaitMs())))
        .thenCompose(page -> exchange.caller().confirm().thenApply(_ -> page));
  }

  private HttpResponse follow(ChangesRequest request, Call.Exchange exchange) {
    Stream stream = new Stream(exchange);

    stream.next(request);
    return stream.replies.response();
  }

  /** What a page takes while it waits to be encoded. */
  private static long bytesOf(ChangePage page) {
    return page.commits().stream()
        .mapToLong(commit -> BYTES_PER_COMMIT + (long) Long.BYTES * commit.written().length)
        .sum();
  }

  private static ChangesReply reply(Named<ChangePage> named) {
    ChangePage page = named.answer();
    ChangesReply.Builder reply =
        ChangesReply.newBuilder().setTid(page.through()).setHistory(named.history().text());
    for (ChangePage.Change commit : page.commits()) {
      ChangesReply.Commit.Builder row = reply.addCommitsBuilder().setTid(commit.tid());
      Arrays.stream(commit.written()).forEach(row::addWritten);
    }
    return reply.build();
  }

  /**
   * One subscriber. Its next reply is read only once the last has left, so a slow one holds one
   * reply, until it falls out of the feed or its connection is cut off.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Each step ends the stream if it fails.
  private final class Stream {
    final ReplyStream replies;
    private final Call.Exchange exchange;

    @SuppressWarnings("UnusedVariable") // It keeps the frame that is being sent in the cache.
    private volatile @Nullable CompletableFuture<byte[]> held;

    Stream(Call.Exchange exchange) {
      this.exchange = exchange;
      replies = new ReplyStream(exchange.context(), GrpcEncoding.HEADERS);
    }

    void next(ChangesRequest request) {
      held = null;
      exchange.share().holdInstead(0);
      if (replies.isOpen()) {
        read(request, exchange, DEFAULT_STREAM_LIMIT, DEFAULT_STREAM_WAIT_MS)
            .thenCompose(
                page -> {
                  CompletableFuture<byte[]> frame = chargedFrame(page);
                  ChangesRequest following =
                      request.toBuilder()
                          .setAfter(page.answer().through())
                          .setHistory(page.history().text())
                          .build();
                  return frame.thenAcceptAsync(
                      bytes -> send(bytes, following), exchange.eventLoop());
                })
            .exceptionallyAsync(this::end, exchange.eventLoop());
      }
    }

    /** A page is charged on the lane before it is encoded, and a bulky one is encoded elsewhere. */
    private CompletableFuture<byte[]> chargedFrame(Named<ChangePage> page) {
      var stretch = new Stretch(page.answer().after(), page.answer().through(), page.history());
      long bytes = bytesOf(page.answer());
      CompletableFuture<byte[]> frame = frames.getIfPresent(stretch);
      exchange.share().holdInstead(frame != null && frame.isDone() ? frame.join().length : bytes);
      frame =
          frames
              .asMap()
              .computeIfAbsent(
                  stretch,
                  _ -> exchange.bulk().convert(bytes, () -> GrpcEncoding.frame(reply(page))));
      held = frame;
      return frame;
    }

    private void send(byte[] frame, ChangesRequest following) {
      exchange.share().holdInstead(frame.length);
      replies.send(frame).thenRun(() -> next(following));
    }

    private @Nullable Void end(Throwable cause) {
      replies.end(GrpcEncoding.trailers(Rejection.ofCall(cause, exchange.context())));
      return null;
    }
  }
}
