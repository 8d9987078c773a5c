package winnow.server.api.calls;

import it.unimi.dsi.fastutil.longs.AbstractLongList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import winnow.gateway.Database;
import winnow.gateway.commit.ContentHash;
import winnow.ledger.CommitMemory;
import winnow.model.Role;
import winnow.model.log.RequestKey;
import winnow.model.message.Status;
import winnow.server.api.Budget;
import winnow.server.api.Lanes;
import winnow.server.api.Rejection;
import winnow.v1.CommitRequest;
import winnow.v1.Edit;
import winnow.v1.Write;

/**
 * Bounds the large commits that a gateway works on. The {@link Budget} counts bytes as they were
 * sent, and a reference that came as one byte takes eight in each copy.
 */
public final class LargeCommits {
  /** Lighter commits are bounded by the number of calls. */
  private static final long COUNTED_BYTES = 16 << 10;

  private final long heapBytes;
  private final Lanes lanes;
  private final CommitMemory memory = new CommitMemory();

  public LargeCommits(long heapBytes, Lanes lanes) {
    this.lanes = lanes;
    this.heapBytes = heapBytes;
  }

  /**
   * Does the commit's work if there is memory for it, and otherwise fails with a {@link Rejection}.
   */
  public <T> CompletableFuture<T> admit(
      CommitRequest request, Supplier<CompletableFuture<T>> work) {
    return admitWithParts(request, List.of(), _ -> work.get());
  }

  /** The same for work that learns only later how large the whole transaction is. */
  <T> CompletableFuture<T> admitWithParts(
      CommitRequest request,
      List<Long> parts,
      Function<Database.PartsMemory, CompletableFuture<T>> work) {
    long bytes = 0;
    for (Write write : request.getWritesList()) {
      bytes += write.getData().size() + (long) Long.BYTES * write.getRefsCount();
    }
    for (Edit edit : request.getEditsList()) {
      bytes += (long) Long.BYTES * (edit.getAddCount() + edit.getDropCount());
    }
    CommitMemory.Size size =
        new CommitMemory.Size(bytes, 0, request.getWritesCount() + request.getEditsCount());
    long weight =
        CommitMemory.weigh(size.weight() + request.getMetadata().size(), request.getChecksCount());
    if (weight < COUNTED_BYTES) {
      return work.apply(roomInPlaceOf(0));
    }
    String excess = CommitMemory.excess(() -> size, "this gateway", heapBytes);
    if (!excess.isEmpty()) {
      String requestId = request.getRequestId();
      RequestKey key = keyOf(request, parts);
      return lanes.run(
          database -> {
            throw refusal(database, requestId, key, size, excess);
          });
    }
    take(weight, 0);
    return CompletableFuture.completedFuture(roomInPlaceOf(weight))
        .thenCompose(work)
        .whenComplete((_, _) -> giveBack(weight, 0));
  }

  /** The ledger refuses what is too large for any gateway, once it has heard of that one's heap. */
  private Database.PartsMemory roomInPlaceOf(long held) {
    return (amount, work) -> {
      Optional<String> excess = CommitMemory.excessInParts(amount, "this gateway", heapBytes);
      if (excess.isPresent()) {
        throw Rejection.unavailable(excess.get());
      }
      long weight = CommitMemory.weigh(amount.bytes(), (int) (amount.writes() + amount.checks()));
      take(weight, held);
      try {
        return work.get();
      } finally {
        giveBack(weight, held);
      }
    };
  }

  /**
   * In a fiber. TOO_LARGE says that nothing was stored, so it is the answer only if this request
   * has not committed, and no gateway with more memory could be working on it. One may yet start,
   * so the ledger remembers the refusal.
   */
  private static Rejection refusal(
      Database database, String requestId, RequestKey key, CommitMemory.Size size, String excess) {
    if (database.committedAt(requestId).isPresent()) {
      return Rejection.unavailable(
          "this requestId has committed or is prepared, but only a gateway with more memory can compare its content and give the TID");
    }
    for (Status.Node node : database.status().nodes()) {
      if (node.member().role() == Role.GATEWAY && mayHaveMemoryFor(size, node)) {
        return Rejection.unavailable(
            "this gateway has too little memory for the commit, but %s %s enough"
                .formatted(node.member().name(), node.counters().isEmpty() ? "may have" : "has"));
      }
    }
    database.refuseAsTooLarge(key);
    return Rejection.tooLarge(excess);
  }

  /** It copies nothing, since there is no memory for that. */
  private static RequestKey keyOf(CommitRequest request, List<Long> parts) {
    ContentHash hash = new ContentHash(request.getWritesCount());
    for (Write write : request.getWritesList()) {
      hash.addWrite(
          write.getId(),
          write.getVersion(),
          view(write.getRefsList()),
          write.getData().asReadOnlyByteBuffer());
    }
    request.getChecksList().forEach(check -> hash.addCheck(check.getId(), check.getVersion()));
    hash.addMetadata(request.getMetadata().asReadOnlyByteBuffer());
    for (Edit edit : request.getEditsList()) {
      hash.addEdit(edit.getId(), view(edit.getAddList()), view(edit.getDropList()));
    }
    RequestKey own = hash.key(request.getRequestId());
    return parts.isEmpty() ? own : ContentHash.withParts(own, view(parts));
  }

  private static LongList view(List<Long> numbers) {
    return new AbstractLongList() {
      @Override
      public long getLong(int index) {
        return numbers.get(index);
      }

      @Override
      public int size() {
        return numbers.size();
      }
    };
  }

  /** A new leader does not know the heap of a silent gateway, which may hold an earlier attempt. */
  private static boolean mayHaveMemoryFor(CommitMemory.Size size, Status.Node node) {
    return node.counters().stream()
        .filter(counter -> counter.name().equals(CommitMemory.HEAP_COUNTER))
        .allMatch(
            heap -> CommitMemory.excess(() -> size, node.member().name(), heap.value()).isEmpty());
  }

  private synchronized void take(long weight, long inPlaceOf) {
    memory.giveBack(inPlaceOf);
    if (!memory.take(weight, heapBytes)) {
      memory.add(inPlaceOf);
      throw Rejection.unavailable("the gateway has no memory for more large commits");
    }
  }

  private synchronized void giveBack(long weight, long kept) {
    memory.giveBack(weight);
    memory.add(kept);
  }
}
