package winnow.collector.rebuild;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import winnow.collector.index.BuildPart;
import winnow.collector.index.CollectorTuning;
import winnow.model.Ids;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.model.view.StoreView;
import winnow.model.view.View;
import winnow.replica.RefillCalls;
import winnow.replica.Replica;
import winnow.replica.Slices;
import winnow.runtime.Network;

/**
 * A store copy's part in a build. It sends each object and each reference, as of the build's base,
 * straight to the index copies that need it. The later writes go to the {@link WindowSender}.
 */
public final class GraphSender {
  /**
   * A slice ends with the step that takes it to {@link View#SCAN_REFS} references, so it has up to
   * twice as many and one whole object. Each is held as read, and packed twice.
   */
  private static final long SLICE_BYTES = 64L * (2 * View.SCAN_REFS + 1_000_000);

  /**
   * A call that has waited this long for memory is answered with an empty slice, and comes again.
   */
  private static final long PATIENCE_MS = 20_000;

  /** A part is held once by itself, and once in the message to each copy. */
  private static final int COPIES_IN_FLIGHT = 4;

  private static final int LEAST_REFS_A_PART = 1_024;

  /** Packed, so many still fit a slice's memory. */
  private static final long MOST_REFS = 4L * View.SCAN_REFS;

  private static final long GATHER_MS = 15_000;
  private static final long FORGET_MS = 60_000;

  /** An index copy that is being built. */
  record Receiver(int partition, String address, long session) {
    /** Renews their sessions, and waits for no answer. */
    static void keep(Network network, List<Receiver> receivers) {
      for (Receiver it : receivers) {
        network.call(
            it.address, new RefillCalls.Keep(it.partition, it.session), RefillCalls.LEASE_MS / 2);
      }
    }
  }

  /**
   * Any copy may be asked, and several at once. Each ends the slice where it sees fit.
   *
   * @param listName the {@link #nameOf name} of the list of receivers
   * @param receivers that list, or nothing if it is left to a {@link Brief}
   */
  @RequestId(value = 0x5d0120f565dc68fbL, cost = Cost.PACED)
  record Send(
      int partition, long marker, long base, long from, long listName, List<Receiver> receivers)
      implements Request<Sent> {}

  @RequestId(value = 0x41d7e0a6b9c3528eL, cost = Cost.PACED)
  record GetEdits(int partition, long marker, long base, StoreView.Place from)
      implements Request<StoreView.Edits> {}

  /** The copy keeps the list for as long as slices are asked of it. */
  @RequestId(value = 0x98e2358c4b404c84L, cost = Cost.PACED)
  record Brief(int partition, List<Receiver> receivers) implements Request<Request.Done> {}

  /**
   * One slice is with its receivers.
   *
   * @param sums for each index partition, the {@link BuildPart.Packer#sum} of its share
   * @param failed may have missed this slice, and must not be finished
   * @param needsBriefing the copy does not know the receivers, and has sent nothing
   */
  record Sent(long next, long[] sums, List<Receiver> failed, boolean needsBriefing) {}

  private final Replica replica;
  private final Function<Replica.Checkpoint, StoreView> view;
  private List<Receiver> briefed = List.of();
  private long askedAtMs;

  /** Serves bootstraps for as long as the copy lives. */
  public static void attach(Replica replica, Function<Replica.Checkpoint, StoreView> view) {
    GraphSender sender = new GraphSender(replica, view);
    replica.network().serve(GetEdits.class, replica.partition(), sender::edits);
    replica.network().serve(Send.class, replica.partition(), sender::send);
    replica.network().serve(Brief.class, replica.partition(), sender::brief);
  }

  /** Sessions are random numbers, so their sum tells one list from another. */
  static long nameOf(List<Receiver> receivers) {
    return receivers.stream().mapToLong(Receiver::session).sum();
  }

  private GraphSender(Replica replica, Function<Replica.Checkpoint, StoreView> view) {
    this.replica = replica;
    this.view = view;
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
    Slices<StoreView, StoreView.Header> slices =
        new Slices<>(replica, checkpoint -> view.apply(checkpoint).asOf(request.base()));
    Sent sent =
        slices.holding(
            SLICE_BYTES,
            own ->
                replica.loop().millis() < endMs
                    ? sendSlice(request, receivers, own)
                    : new Sent(request.from(), new long[replica.partitions()], List.of(), false));
    if (request.receivers().isEmpty() && briefed.isEmpty() && sent.next() != Slices.END) {
      brief(new Brief(request.partition(), receivers));
    }
    askedAtMs = replica.loop().millis();
    return sent;
  }

  private Sent sendSlice(
      Send request, List<Receiver> receivers, Slices<StoreView, StoreView.Header> own) {
    LongAdder refs = new LongAdder();
    int partitions = replica.partitions();
    CollectorTuning limits = replica.tuning(CollectorTuning.STANDARD);
    Int2ObjectMap<BuildPart.Packer> shares = new Int2ObjectOpenHashMap<>();
    IntFunction<BuildPart.Packer> newShare = _ -> new BuildPart.Packer(limits);
    LongFunction<BuildPart.Packer> shareOf =
        id -> shares.computeIfAbsent(Ids.partition(id, partitions), newShare);
    BitSet built = new BitSet();
    receivers.forEach(receiver -> built.set(receiver.partition()));
    Consumer<StoreView.Header> pack =
        header -> {
          long[] referents = header.referents();
          refs.add(1 + referents.length);
          if (built.get(replica.partition())) {
            shareOf.apply(header.id()).addObject(header.id(), header.size(), referents);
          }
          for (long referent : referents) {
            if (built.get(Ids.partition(referent, partitions))) {
              shareOf.apply(referent).addEdge(referent, header.id());
            }
          }
        };
    // Each slice costs a call to every receiver, so with many it must be long.
    long leastRefs =
        Math.min(
            (long) LEAST_REFS_A_PART * Math.max(0, partitions - limits.sweeping().buildCalls()),
            MOST_REFS);
    long endMs = replica.loop().millis() + GATHER_MS;
    long next = request.from();
    do {
      next =
          own.scan(
              request.marker(), next, pack, () -> refs.sum() < Math.max(leastRefs, View.SCAN_REFS));
    } while (next != Slices.END && refs.sum() < leastRefs && replica.loop().millis() < endMs);
    long[] sums = new long[partitions];
    Map<Integer, byte[]> parts = new HashMap<>();
    replica
        .loop()
        .awaitOffloaded(
            () -> {
              for (int partition : shares.keySet().toIntArray()) {
                BuildPart.Packer part = shares.remove(partition);
                sums[partition] = part.sum();
                parts.put(partition, part.toBytes());
              }
            });

    // Another slice may be read while this one waits for its slowest receiver.
    own.keepOnly(COPIES_IN_FLIGHT * parts.values().stream().mapToLong(part -> part.length).sum());
    Fanout fanout = new Fanout(replica.loop(), replica.network(), limits.sweeping().buildCalls());
    return new Sent(next, sums, fanout.deliver(receivers, request.partition(), next, parts), false);
  }

  private StoreView.Edits edits(GetEdits request) {
    Slices<StoreView, StoreView.Header> slices = new Slices<>(replica, view);
    List<StoreView.Edit> edits = new ArrayList<>();
    LongAdder links = new LongAdder();
    var next = new AtomicReference<>(request.from());
    slices.slice(
        request.marker(),
        frozen -> {
          StoreView.Edits some =
              frozen.edits(request.base(), requireNonNull(next.get()), slices.stepRows());
          edits.addAll(some.edits());
          some.edits().forEach(edit -> links.add(WindowSender.weight(edit)));
          next.set(some.next());
          return !some.next().equals(StoreView.Place.END) && links.sum() < View.SCAN_REFS;
        });
    return new StoreView.Edits(edits, requireNonNull(next.get()));
  }
}
