package winnow.testkit.bench;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import winnow.client.WinnowClient;
import winnow.model.message.Api;
import winnow.testkit.Parallel;
import winnow.testkit.Violation;
import winnow.testkit.graph.Census;
import winnow.testkit.graph.Part;
import winnow.testkit.graph.Session;
import winnow.testkit.measure.Phase;
import winnow.v1.CommitRequest;
import winnow.v1.Edit;
import winnow.v1.StatusReply;
import winnow.v1.Write;

/** Many editors put new documents into one wide folder, as fast as they can, with {@code edits}. */
final class SharedFolder implements Part {
  private static final int DOCUMENTS_A_LOAD = 10_000;

  private final Bench bench;
  private final WinnowClient client;
  private final long id;

  /** Each editor's documents. Only that editor drops them. */
  private final List<LongArrayList> documents;

  private final LongArrayList dropped = new LongArrayList();

  private SharedFolder(Bench bench) {
    this.bench = bench;
    client = bench.session().client();
    id = client.newId();
    documents = Stream.generate(LongArrayList::new).limit(bench.settings().connections()).toList();
  }

  static void run(Bench bench) {
    SharedFolder folder = bench.site().add(new SharedFolder(bench));
    folder.load();
    folder.measure("warm_up", bench.settings().warmUp(), true);
    folder.measure("swaps", bench.settings().duration(), true);
    folder.measure("adds", bench.settings().duration(), false);
  }

  private void load() {
    bench
        .session()
        .edit()
        .write(bench.site().holder(), id)
        .commit(
            request ->
                client.commit(request.toBuilder().addWrites(Write.newBuilder().setId(id)).build()));
    for (long loaded = 0; loaded < bench.settings().size(); ) {
      int count = (int) Math.min(DOCUMENTS_A_LOAD, bench.settings().size() - loaded);
      long first = client.allocate(count);
      List<Long> added = LongStream.range(first, first + count).boxed().toList();
      commit(added, List.of());
      for (long document : added) {
        documents.get((int) (loaded++ % documents.size())).add(document);
      }
    }
  }

  /**
   * With {@code swaps}, each commit also drops a document. Without, it stops at the widest list.
   */
  private void measure(String name, Duration duration, boolean swaps) {
    Recorder micros = new Recorder(3);
    long[] seeds = bench.random().longs(documents.size()).toArray();
    long end = System.nanoTime() + duration.toNanos();
    IntConsumer editor =
        number -> {
          var random = new SplittableRandom(seeds[number]);
          LongArrayList own = documents.get(number);
          while (System.nanoTime() < end
              && (swaps || own.size() + 1 < Api.MAX_REFS / seeds.length)) {
            long start = System.nanoTime();
            List<Long> gone =
                swaps && !own.isEmpty()
                    ? List.of(own.removeLong(random.nextInt(own.size())))
                    : List.of();
            own.add(client.newId());
            commit(List.of(own.topLong()), gone);
            micros.recordValue((System.nanoTime() - start) / 1_000);
          }
        };
    Phase phase =
        Phase.of(bench.cluster(), () -> Parallel.each(seeds.length, seeds.length, editor));
    Histogram times = micros.getIntervalHistogram();
    double rate = times.getTotalCount() / phase.seconds();
    bench.report().add("%s %.0f commits/s".formatted(name, rate), times);
    bench.report().add(name + " cores busy", "%s", phase.coresBusy());
    bench.report().figure(name + "_per_s", rate);
    bench
        .report()
        .figure(
            name + "_cpu_us", phase.total(Phase.CPU_MS) * 1e3 / Math.max(1, times.getTotalCount()));
    bench.report().figure(name + "_reclaim_lag_ms", phase.worst(StatusReply::getReclaimLagMs));
  }

  private void commit(List<Long> created, List<Long> gone) {
    var request = CommitRequest.newBuilder().setRequestId(client.newRequestId());
    created.forEach(document -> request.addWrites(Write.newBuilder().setId(document)));
    client.commit(
        request.addEdits(Edit.newBuilder().setId(id).addAllAdd(created).addAllDrop(gone)).build());
    synchronized (dropped) {
      dropped.addAll(gone);
    }
  }

  @Override
  public Census census() {
    return new Census(1L + expected().length, 0, dropped.size(), 0);
  }

  @Override
  public void check() {
    long[] found = client.read(id).getRefsList().stream().mapToLong(it -> it).sorted().toArray();
    if (!Arrays.equals(found, expected())) {
      throw new Violation(
          "folder " + id + " does not have just the documents that were left in it");
    }
    for (List<Long> some : Lists.partition(LongArrayList.of(found), Api.MAX_READ_IDS)) {
      if (bench.session().read(Longs.toArray(some)).stream().anyMatch(Session::isReclaimed)) {
        throw new Violation("a document in folder " + id + " was reclaimed");
      }
    }
    bench.session().expectDead(dropped.toLongArray());
  }

  private long[] expected() {
    return documents.stream().flatMapToLong(LongArrayList::longStream).sorted().toArray();
  }
}
