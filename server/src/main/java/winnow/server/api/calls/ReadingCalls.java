package winnow.server.api.calls;

import static winnow.server.api.calls.RequestFields.array;
import static winnow.server.api.calls.RequestFields.historyIn;
import static winnow.server.api.calls.RequestFields.orDefault;

import com.google.protobuf.UnsafeByteOperations;
import com.linecorp.armeria.common.HttpResponse;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import winnow.gateway.Database;
import winnow.gateway.RequestChecks;
import winnow.model.HistoryId;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls;
import winnow.runtime.Heap;
import winnow.server.api.Bulk;
import winnow.server.api.Call;
import winnow.server.api.Lanes;
import winnow.v1.FetchRequest;
import winnow.v1.ReadReply;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;
import winnow.v1.WinnowGrpc;

/** Translates the calls that read objects, within the memory that reads may take. */
public final class ReadingCalls {
  private static final int DEFAULT_REFERENT_BYTES = 256 << 10;
  private static final int DEFAULT_LARGEST_REFERENT = 64 << 10;

  private final ReadMemory readMemory = new ReadMemory(Heap.ofThisJvm().bytes(), System::nanoTime);
  private final Lanes lanes;
  private final Bulk bulk;

  public ReadingCalls(Lanes lanes, Bulk bulk) {
    this.lanes = lanes;
    this.bulk = bulk;
  }

  public List<Call> calls() {
    return List.of(
        Call.holding(
            WinnowGrpc.getReadMethod(), (request, exchange) -> read(request, exchange::encode)),
        Call.holding(
            WinnowGrpc.getVersionsMethod(),
            (request, exchange) -> read(request, false, exchange::encode)),
        Call.holding(WinnowGrpc.getFetchMethod(), this::fetch));
  }

  /** The read counts against the gateway's memory until {@code encode} is done. */
  public <T> CompletableFuture<T> read(
      ReadRequest request, Function<? super ReadReply, CompletableFuture<T>> encode) {
    return read(request, true, encode);
  }

  private <T> CompletableFuture<T> read(
      ReadRequest request,
      boolean whole,
      Function<? super ReadReply, CompletableFuture<T>> encode) {
    long[] ids = array(request.getIdsCount(), request::getIds);
    long at = request.getAt();
    HistoryId history = historyIn(request.getHistory());
    return readMemory.read(
        ids.length,
        maxBytes ->
            tryRead(
                database ->
                    whole
                        ? database.readWithin(ids, at, history, maxBytes)
                        : Optional.of(database.versions(ids, at, history)),
                encode));
  }

  private CompletableFuture<HttpResponse> fetch(FetchRequest request, Call.Exchange exchange) {
    var referents =
        new Api.Referents(
            Integer.toUnsignedLong(request.getReferents()),
            orDefault(request.getReferentBytes(), DEFAULT_REFERENT_BYTES),
            orDefault(request.getLargestReferent(), DEFAULT_LARGEST_REFERENT),
            array(request.getSkipCount(), request::getSkip));
    var fetch =
        new Api.Fetch(
            array(request.getIdsCount(), request::getIds),
            request.getAt(),
            historyIn(request.getHistory()),
            referents);
    RequestChecks.checkFetch(fetch);
    return readMemory.read(
        fetch.ids().length + (int) referents.objects(),
        referents.objects() == 0 ? 0 : referents.bytes(),
        maxBytes -> tryRead(database -> database.fetchWithin(fetch, maxBytes), exchange::encode));
  }

  /** It completes with nothing if the read gives nothing. */
  private <T> CompletableFuture<Optional<T>> tryRead(
      Function<Database, Optional<Api.Snapshot>> read,
      Function<? super ReadReply, CompletableFuture<T>> encode) {
    return lanes
        .run(
            database ->
                database.named(
                    () -> read.apply(database), found -> found.map(Api.Snapshot::tid).orElse(0L)))
        .thenCompose(
            found ->
                found.answer().isEmpty()
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : bulk.convert(
                            workToConvert(found.answer().get()),
                            () -> reply(found.answer().get(), found.history()))
                        .thenCompose(encode)
                        .thenApply(Optional::of));
  }

  private static ReadReply reply(Api.Snapshot snapshot, HistoryId history) {
    ReadReply.Builder reply =
        ReadReply.newBuilder().setTid(snapshot.tid()).setHistory(history.text());
    for (StoreCalls.Stored stored : snapshot.objects()) {
      StoredObject.Builder object =
          StoredObject.newBuilder()
              .setId(stored.id())
              .setState(StoredObject.State.valueOf(stored.state().name()))
              .setData(UnsafeByteOperations.unsafeWrap(stored.body()));
      if (stored.state() == StoreCalls.State.PRESENT) {
        object.setVersion(stored.version());
      }
      if (stored.originalVersion() != 0) {
        object.setOriginalVersion(stored.originalVersion());
      }
      for (long ref : stored.refs()) {
        object.addRefs(ref);
      }
      reply.addObjects(object);
    }
    return reply.build();
  }

  /** In bytes. Bodies are shared, not copied, so they do not count. */
  private static long workToConvert(Api.Snapshot snapshot) {
    long bytes = 0;
    for (StoreCalls.Stored stored : snapshot.objects()) {
      bytes += 64 + (long) Long.BYTES * stored.refs().length;
    }
    return bytes;
  }
}
