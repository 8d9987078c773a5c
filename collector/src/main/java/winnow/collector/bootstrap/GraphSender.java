package winnow.collector.bootstrap;

import winnow.collector.index.Limits;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import winnow.collector.index.IndexBuilder;
import winnow.model.Ids;
import winnow.model.message.Request;
import winnow.model.view.StoreView;
import winnow.replica.RefillCalls;
import winnow.replica.Replica;
import winnow.replica.Slices;
import winnow.runtime.Unavailable;

/**
 * A store copy's part in bootstrap. It scans its checkpoint once, and sends each object and each
 * reference straight to the index copies that need it.
 */
public final class GraphSender {
  /** An index copy that is being built. */
  record Receiver(int partition, String address, long session) {}

  /** Any copy of the partition cuts the same slices, so each slice may come from another. */
  record Send(int partition, long marker, long from, List<Receiver> receivers)
      implements Request<Sent> {}

  /** {@code failed} may have missed this slice, and must not be finished. */
  record Sent(long next, List<Receiver> failed) {}

  private record Gathered(
      List<IndexBuilder.Own> objects, LongArrayList targets, LongArrayList referrers) {
    Gathered() {
      this(new ArrayList<>(), new LongArrayList(), new LongArrayList());
    }

    byte[] encode() {
      long[] to = targets.toLongArray();
      long[] from = referrers.toLongArray();
      LongArrays.radixSort(to, from);
      return IndexBuilder.PARTS.encode(new IndexBuilder.Part(objects, to, from));
    }
  }

  private final Replica replica;
  private final Slices<StoreView, StoreView.Header> slices;

  /** Serves bootstraps for as long as the copy lives. */
  public static void attach(Replica replica, Function<Replica.Checkpoint, StoreView> view) {
    replica
        .network()
        .serve(
            Send.class,
            replica.partition(),
            new GraphSender(replica, new Slices<>(replica, view))::send);
  }

  private GraphSender(Replica replica, Slices<StoreView, StoreView.Header> slices) {
    this.replica = replica;
    this.slices = slices;
  }

  private Sent send(Send request) {
    int partitions = replica.partitions();
    Map<Integer, Gathered> shares = new HashMap<>();
    LongFunction<Gathered> shareOf =
        id -> shares.computeIfAbsent(Ids.partition(id, partitions), _ -> new Gathered());
    long next =
        slices.scan(
            request.marker(),
            request.from(),
            header -> {
              long[] referents = header.referents();
              shareOf
                  .apply(header.id())
                  .objects()
                  .add(new IndexBuilder.Own(header.id(), header.size(), referents));
              for (long referent : referents) {
                Gathered share = shareOf.apply(referent);
                share.targets().add(referent);
                share.referrers().add(header.id());
              }
            });
    Map<Integer, byte[]> parts =
        replica
            .loop()
            .offload(
                () ->
                    shares.entrySet().stream()
                        .collect(
                            Collectors.toMap(
                                Map.Entry::getKey, share -> share.getValue().encode())))
            .await();

    List<Receiver> wanted = new ArrayList<>(request.receivers());
    wanted.removeIf(receiver -> !parts.containsKey(receiver.partition()));
    // Each store starts at another place, or all would call the same few collectors at once.
    Collections.rotate(wanted, -request.partition() * wanted.size() / partitions);
    List<Receiver> failed = new ArrayList<>();
    Fanout fanout = new Fanout(replica.loop(), replica.network(), replica.tuning(Limits.STANDARD).sweeping().buildCalls());
    fanout.forEach(
        wanted,
        receiver -> {
          try {
            fanout.ask(
                receiver.address(),
                new RefillCalls.Add(
                    receiver.partition(),
                    receiver.session(),
                    request.partition(),
                    request.from(),
                    Objects.requireNonNull(parts.get(receiver.partition()))));
          } catch (Unavailable e) {
            failed.add(receiver);
          }
        });
    return new Sent(next, failed);
  }
}
