package winnow.server.api.calls;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpResponseWriter;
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
import winnow.server.api.clients.ClientConnection;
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
  private static final long SHARED_FRAME_BYTES = 8 << 20;

  /** A part of the feed. The same TIDs always give the same commits. */
  private record Stretch(long after, long through, HistoryId history) {}

  private final Lanes lanes;

  /** Streams that keep up all want the same stretch next, so it is encoded once. */
  private final Cache<Stretch, byte[]> frames =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(SHARED_FRAME_BYTES)
          .weigher((Stretch _, byte[] frame) -> 128 + frame.length)
          .build();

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
    stream.replies.write(GrpcEncoding.HEADERS);
    stream.next(request);
    return stream.replies;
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
    final HttpResponseWriter replies = HttpResponse.streaming();
    private final Call.Exchange exchange;
    private final ClientConnection connection;

    Stream(Call.Exchange exchange) {
      this.exchange = exchange;
      connection = ClientConnection.of(exchange.context());
    }

    void next(ChangesRequest request) {
      if (replies.isOpen()) {
        read(request, exchange, DEFAULT_STREAM_LIMIT, DEFAULT_STREAM_WAIT_MS)
            .thenCompose(
                page -> {
                  byte[] frame = chargedFrame(page);
                  ChangesRequest following =
                      request.toBuilder()
                          .setAfter(page.answer().through())
                          .setHistory(page.history().text())
                          .build();
                  return CompletableFuture.runAsync(
                      () -> send(frame, following), exchange.eventLoop());
                })
            .exceptionallyAsync(this::end, exchange.eventLoop());
      }
    }

    /** On the lane, so that no page waits for the event loop uncharged. */
    private byte[] chargedFrame(Named<ChangePage> page) {
      byte[] frame =
          frames
              .asMap()
              .computeIfAbsent(
                  new Stretch(page.answer().after(), page.answer().through(), page.history()),
                  _ -> GrpcEncoding.frame(reply(page)));
      exchange.share().holdInstead(frame.length);
      return frame;
    }

    private void send(byte[] frame, ChangesRequest following) {
      if (replies.tryWrite(HttpData.wrap(frame))) {
        var sending = connection.beginTransfer();
        replies.whenConsumed().whenComplete((_, _) -> sending.end()).thenRun(() -> next(following));
      }
    }

    private @Nullable Void end(Throwable cause) {
      if (replies.tryWrite(GrpcEncoding.trailers(Rejection.ofCall(cause, exchange.context())))) {
        replies.close();
      }
      return null;
    }
  }
}
