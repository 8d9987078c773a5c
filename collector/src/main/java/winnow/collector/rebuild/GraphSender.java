package winnow.collector.rebuild;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongFunction;
import winnow.collector.index.CollectorTuning;
import winnow.collector.index.IndexBuilder;
import winnow.model.Ids;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.model.view.StoreView;
import winnow.model.view.View;
import winnow.replica.RefillCalls;
import winnow.replica.Replica;
import winnow.replica.Slices;
import winnow.runtime.Unavailable;

/**
 * A store copy's part in bootstrap. It scans its checkpoint once, and sends each object and each
 * reference straight to the index copies that need it.
 */
public final class GraphSender {
  /**
   * A slice ends with the step that takes it to {@link View#SCAN_REFS} references, so it has up to
   * twice as many and one whole object. Each is held as read, in lists, and encoded.
   */
  private static final long SLICE_BYTES = 64L * (2 * View.SCAN_REFS + 1_000_000);

  /**
   * A call that has waited this long for memory is answered with an empty slice, and comes again.
   */
  private static final long PATIENCE_MS = 20_000;

  private static final long FORGET_MS = 60_000;

  /** An index copy that is being built. */
  record Receiver(int partition, String address, long session) {}

  /**
   * Any copy may be asked, and several at once. Each ends the slice where it sees fit.
   *
   * @param listName the {@link #nameOf name} of the list of receivers
   * @param receivers that list, or nothing if it is left to a {@link Brief}
   */
  @RequestId(0x5d0120f565dc68fbL)
  record Send(int partition, long marker, long from, long listName, List<Receiver> receivers)
      implements Request<Sent> {}

  /** The copy keeps the list for as long as slices are asked of it. */
  @RequestId(0x98e2358c4b404c84L)
  record Brief(int partition, List<Receiver> receivers) implements Request<Request.Done> {}

  /**
   * One slice is with its receivers.
   *
   * @param sums for each index partition, the {@link IndexBuilder.Part#sum} of its share
   * @param failed may have missed this slice, and must not be finished
   * @param needsBriefing the copy does not know the receivers, and has sent nothing
   */
  record Sent(long next, long[] sums, List<Receiver> failed, boolean needsBriefing) {}

  private record Gathered(
      List<IndexBuilder.Own> objects, LongArrayList targets, LongArrayList referrers) {
    Gathered() {
      this(new ArrayList<>(), new LongArrayList(), new LongArrayList());
    }

    IndexBuilder.Part toPart() {
      return new IndexBuilder.Part(objects, targets.toLongArray(), referrers.toLongArray());
    }
  }

  private final Replica replica;
  private final Slices<StoreView, StoreView.Header> slices;
  private List<Receiver> briefed = List.of();
  private long askedAtMs;

  /** Serves bootstraps for as long as the copy lives. */
  public static void attach(Replica replica, Function<Replica.Checkpoint, StoreView> view) {
    GraphSender sender = new GraphSender(replica, new Slices<>(replica, view));
    replica.network().serve(Send.class, replica.partition(), sender::send);
    replica.network().serve(Brief.class, replica.partition(), sender::brief);
  }

  /** Sessions are random numbers, so their sum tells one list from another. */
  static long nameOf(List<Receiver> receivers) {
    return receivers.stream().mapToLong(Receiver::session).sum();
  }

  private GraphSender(Replica replica, Slices<StoreView, StoreView.Header> slices) {
    this.replica = replica;
    this.slices = slices;
  }

  private Request.Done brief(Brief request) {
    askedAtMs = replica.loop().millis();
    if (briefed.isEmpty()) {
      replica.loop().after(FORGET_MS, this::forgetOnceIdle);
    }
    briefed = request.receivers();
    return new Request.Done();
  }

  private void forgetOnceIdle() {
    if (replica.loop().millis() - askedAtMs >= FORGET_MS) {
      briefed = List.of();
    } else {
      replica.loop().after(FORGET_MS, this::forgetOnceIdle);
    }
  }

  private Sent send(Send request) {
    List<Receiver> receivers = request.receivers().isEmpty() ? briefed : request.receivers();
    if (nameOf(receivers) != request.listName()) {
      return new Sent(request.from(), new long[0], List.of(), true);
    }
    askedAtMs = replica.loop().millis();
    long endMs = askedAtMs + PATIENCE_MS;
    return slices.holding(
        SLICE_BYTES,
        own ->
            replica.loop().millis() < endMs
                ? sendSlice(request, receivers, own)
                : new Sent(request.from(), new long[replica.partitions()], List.of(), false));
  }

  private Sent sendSlice(
      Send request, List<Receiver> receivers, Slices<StoreView, StoreView.Header> own) {
    LongAdder refs = new LongAdder();
    int partitions = replica.partitions();
    Int2ObjectMap<Gathered> shares = new Int2ObjectOpenHashMap<>();
    LongFunction<Gathered> shareOf =
        id -> shares.computeIfAbsent(Ids.partition(id, partitions), (int _) -> new Gathered());
    long next =
        own.scan(
            request.marker(),
            request.from(),
            header -> {
              long[] referents = header.referents();
              refs.add(referents.length);
              shareOf
                  .apply(header.id())
                  .objects()
                  .add(new IndexBuilder.Own(header.id(), header.size(), referents));
              for (long referent : referents) {
                Gathered share = shareOf.apply(referent);
                share.targets().add(referent);
                share.referrers().add(header.id());
              }
            },
            () -> refs.sum() < View.SCAN_REFS);
    long[] sums = new long[partitions];
    Map<Integer, byte[]> parts = new HashMap<>();
    replica
        .loop()
        .awaitOffloaded(
            () -> {
              for (int partition : shares.keySet().toIntArray()) {
                IndexBuilder.Part part = shares.remove(partition).toPart();
                sums[partition] = part.sum();
                parts.put(partition, IndexBuilder.PARTS.encode(part));
              }
            });

    List<Receiver> wanted = new ArrayList<>(receivers);
    wanted.removeIf(receiver -> !parts.containsKey(receiver.partition()));
    // Each store starts at another place, or all would call the same few collectors at once.
    Collections.rotate(wanted, -request.partition() * wanted.size() / partitions);
    List<Receiver> failed = new ArrayList<>();
    Fanout fanout =
        new Fanout(
            replica.loop(),
            replica.network(),
            replica.tuning(CollectorTuning.STANDARD).sweeping().buildCalls());
    fanout.forEach(
        wanted,
        receiver -> {
          try {
            fanout.askUntilDone(
                receiver.address(),
                new RefillCalls.Add(
                    receiver.partition(),
                    receiver.session(),
                    request.partition(),
                    next == Slices.END ? Long.MAX_VALUE : next - 1,
                    Objects.requireNonNull(parts.get(receiver.partition()))));
          } catch (Unavailable e) {
            failed.add(receiver);
          }
        });
    return new Sent(next, sums, failed, false);
  }
}
