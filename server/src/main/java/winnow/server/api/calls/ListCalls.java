package winnow.server.api.calls;

import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import com.linecorp.armeria.common.HttpResponse;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import winnow.gateway.Database;
import winnow.gateway.Database.Named;
import winnow.model.HistoryId;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls;
import winnow.runtime.Heap;
import winnow.server.api.Call;
import winnow.server.api.Lanes;
import winnow.v1.ListCommitsReply;
import winnow.v1.ListCommitsRequest;
import winnow.v1.ListVersionsReply;
import winnow.v1.ListVersionsRequest;
import winnow.v1.StoredObject;
import winnow.v1.WinnowGrpc;

/** Serves the lists of the window's commits and of an object's versions. */
public final class ListCalls {
  private static final int DEFAULT_LIMIT = 100;
  private static final int BYTES_PER_ENTRY = 100;

  private final Lanes lanes;
  private final ReadMemory memory = new ReadMemory(Heap.ofThisJvm().part(4), System::nanoTime);

  public ListCalls(Lanes lanes) {
    this.lanes = lanes;
  }

  public List<Call> calls() {
    return List.of(
        Call.holding(WinnowGrpc.getListCommitsMethod(), this::commits),
        Call.holding(WinnowGrpc.getListVersionsMethod(), this::versions));
  }

  private CompletableFuture<HttpResponse> commits(
      ListCommitsRequest request, Call.Exchange exchange) {
    HistoryId history = RequestFields.historyIn(request.getHistory());
    long limit = RequestFields.orDefault(request.getLimit(), DEFAULT_LIMIT);
    return page(
        limit,
        exchange,
        database ->
            commitsReply(
                database.named(
                    () -> database.listCommits(request.getBefore(), history, limit),
                    Api.CommitList::tid)));
  }

  private CompletableFuture<HttpResponse> versions(
      ListVersionsRequest request, Call.Exchange exchange) {
    HistoryId history = RequestFields.historyIn(request.getHistory());
    long limit = RequestFields.orDefault(request.getLimit(), DEFAULT_LIMIT);
    return page(
        limit,
        exchange,
        database ->
            versionsReply(
                database.named(
                    () ->
                        database.listVersions(request.getId(), request.getBefore(), history, limit),
                    Api.VersionList::tid)));
  }

  private CompletableFuture<HttpResponse> page(
      long limit, Call.Exchange exchange, Function<Database, Message> fetch) {
    long entries = Math.min(limit, Api.MAX_LISTED);
    long metadata =
        Math.min(
            entries * Api.MAX_METADATA_BYTES, Api.LISTED_METADATA_BYTES + Api.MAX_METADATA_BYTES);
    return memory.reserve(
        entries * BYTES_PER_ENTRY + metadata, () -> lanes.run(fetch).thenCompose(exchange::encode));
  }

  private static ListCommitsReply commitsReply(Named<Api.CommitList> list) {
    ListCommitsReply.Builder reply =
        ListCommitsReply.newBuilder().setTid(list.answer().tid()).setHistory(list.history().text());
    for (Api.ListedCommit commit : list.answer().commits()) {
      reply
          .addCommitsBuilder()
          .setTid(commit.tid())
          .setWrites(commit.writes())
          .setMetadata(UnsafeByteOperations.unsafeWrap(commit.metadata()));
    }
    return reply.build();
  }

  private static ListVersionsReply versionsReply(Named<Api.VersionList> list) {
    StoreCalls.Versions found = list.answer().found();
    ListVersionsReply.Builder reply =
        ListVersionsReply.newBuilder()
            .setTid(list.answer().tid())
            .setHistory(list.history().text())
            .setState(StoredObject.State.valueOf(found.state().name()))
            .setOldestSnapshot(found.oldestSnapshot());
    Iterator<byte[]> metadata = list.answer().metadata().iterator();
    for (StoreCalls.Version version : found.versions()) {
      reply
          .addVersionsBuilder()
          .setVersion(version.tid())
          .setReplacedAt(version.replacedAt())
          .setSize(version.size())
          .setMetadata(UnsafeByteOperations.unsafeWrap(metadata.next()));
    }
    return reply.build();
  }
}
