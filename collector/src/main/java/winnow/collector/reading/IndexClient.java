package winnow.collector.reading;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.CollectorTuning;
import winnow.model.IdSet;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.SweepRecord;
import winnow.model.message.Request;
import winnow.replica.Replica;
import winnow.replica.routing.RoutingCalls;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * A coordinator's way to the index partitions.
 *
 * <p>It asks the first copy that is up, has not just failed and is not slow. It never asks two at
 * once, because requests can be long and a copy keeps soft state between them. For long work, a
 * request that has failed at every copy is {@link #repeatingWith repeated}.
 */
public final class IndexClient {
  public static final long BACKGROUND_TIMEOUT_MS = 30_000;
  private static final long SHUN_MS = 10_000;

  /** A copy that is further behind, on the log's clock, does not count as serving. */
  private static final long WITNESS_MAY_LAG_MS = 10_000;

  /** A reply is late if it takes over this fraction of its timeout. */
  private static final int LATE_DIVISOR = 20;

  private final Replica replica;
  private final long run;
  private final long quickTimeoutMs;
  private final Map<String, Long> shunnedUntil;
  private final SlowNodes slow;
  private final LaggingCopies lagging;
  private final SearchOrder order;
  private final FailureLog failures;
  private final @Nullable CallRepeater repeater;

  /** For each partition, the copies that have been chosen for this coordinator's requests. */
  private final Map<Integer, Set<String>> chosen = new TreeMap<>();

  private long calls;

  public IndexClient(Replica replica, CollectorTuning limits) {
    this(
        replica,
        replica.loop().random().nextLong(),
        limits.sweeping().quickTimeoutMs(),
        new HashMap<>(),
        new SlowNodes(replica, limits.sweeping().quickTimeoutMs() / LATE_DIVISOR),
        new LaggingCopies(replica, limits.sweeping().quickTimeoutMs()),
        new SearchOrder(),
        new FailureLog(replica, "reclaiming"),
        null);
  }

  private IndexClient(
      Replica replica,
      long run,
      long quickTimeoutMs,
      Map<String, Long> shunnedUntil,
      SlowNodes slow,
      LaggingCopies lagging,
      SearchOrder order,
      FailureLog failures,
      @Nullable CallRepeater repeater) {
    this.repeater = repeater;
    this.replica = replica;
    this.run = run;
    this.quickTimeoutMs = quickTimeoutMs;
    this.shunnedUntil = shunnedUntil;
    this.slow = slow;
    this.lagging = lagging;
    this.order = order;
    this.failures = failures;
  }

  /** A way that has asked no copy yet, and that knows of the same failures. */
  public IndexClient forOneSweep() {
    return new IndexClient(
        replica, run, quickTimeoutMs, shunnedUntil, slow, lagging, order, failures, null);
  }

  /** Like {@link #forOneSweep}, for work that one failed call must not undo. */
  public IndexClient repeatingWith(CallRepeater other) {
    return new IndexClient(
        replica, run, quickTimeoutMs, shunnedUntil, slow, lagging, order, failures, other);
  }

  /** The same way, for work that would rather have a late answer than begin again. */
  public IndexClient waitingTimes(int times) {
    return new IndexClient(
        replica,
        run,
        times * quickTimeoutMs,
        shunnedUntil,
        slow,
        lagging,
        order,
        failures,
        repeater);
  }

  /** In a fiber: makes any other call of the same work, and repeats it as it would its own. */
  public <R> R insistOn(Supplier<R> call) {
    return repeater == null ? call.get() : repeater.call(call);
  }

  /** Those of the partition's sweeps and of its purging. */
  public FailureLog failures() {
    return failures;
  }

  /** Differs for each copy that coordinates, and each time that it starts. */
  public long run() {
    return run;
  }

  /** How many requests it has sent. */
  public long calls() {
    return calls;
  }

  /** Notes that the search relies on rows of this copy. */
  public void noteAsked(int partition, String address) {
    chosen.computeIfAbsent(partition, _ -> new TreeSet<>()).add(address);
  }

  /** Prefers other copies for a while. */
  public void shun(String address) {
    shunnedUntil.put(address, replica.loop().millis() + SHUN_MS);
  }

  /** Those that it asks only where no other copy will do. */
  public SlowNodes slow() {
    return slow;
  }

  public boolean isUp(int partition, String address) {
    return up(partition).anyMatch(address::equals);
  }

  /** The copies that have been asked so far. */
  public List<SweepRecord.Searched> asked() {
    List<SweepRecord.Searched> asked = new ArrayList<>();
    chosen.forEach(
        (partition, copies) ->
            copies.forEach(copy -> asked.add(new SweepRecord.Searched(partition, copy))));
    return asked;
  }

  /**
   * In a fiber: witnesses such that no one copy can both find a set dead and vouch for it. That is
   * one copy that had no part in the search, or else two that had. One of those must do if no other
   * serves.
   */
  public List<String> chooseWitnesses(int partition, Set<String> searched) {
    List<String> witnesses = witnessesAmong(partition, up(partition).toList(), searched);
    if (witnesses.isEmpty()) {
      witnesses = leastBehind(partition, searched);
    }
    if (witnesses.isEmpty()) {
      throw new Unavailable("no copy of index partition " + partition + " is left as a witness");
    }
    if (!areIndependent(witnesses, searched)) {
      replica.counters().get("evidence_from_searched_copy").increment();
    }
    return witnesses;
  }

  /**
   * In a fiber: like {@link #chooseWitnesses}, but without a copy that is slow. That one still
   * serves, so a lone searcher will not do.
   */
  public Optional<List<String>> otherWitnesses(
      int partition, Set<String> searched, String without) {
    List<String> rest = up(partition).filter(copy -> !copy.equals(without)).toList();
    return Optional.of(rest)
        .filter(all -> areIndependent(all, searched))
        .map(all -> witnessesAmong(partition, all, searched))
        .filter(witnesses -> areIndependent(witnesses, searched));
  }

  /** For a partition whose copies are all far behind. A lone searcher will not do. */
  private List<String> leastBehind(int partition, Set<String> searched) {
    List<String> copies =
        lagging.standings(partition).entrySet().stream()
            .sorted(Comparator.comparingLong(copy -> -copy.getValue().position()))
            .map(Map.Entry::getKey)
            .toList();
    return copies.stream()
        .filter(Predicate.not(searched::contains))
        .findFirst()
        .map(List::of)
        .orElse(copies.size() < 2 ? List.of() : copies.subList(0, 2));
  }

  private static boolean areIndependent(List<String> witnesses, Set<String> searched) {
    return witnesses.size() > 1 || !searched.containsAll(witnesses);
  }

  private List<String> witnessesAmong(int partition, List<String> copies, Set<String> searched) {
    List<String> quickFirst = copies.stream().sorted(Comparator.comparing(slow::contains)).toList();
    List<String> others = quickFirst.stream().filter(copy -> !searched.contains(copy)).toList();
    return others.stream()
        .filter(copy -> shunnedForMs(copy, replica.loop().millis()) == 0)
        .findFirst()
        .or(() -> serving(partition, others).findFirst())
        .map(List::of)
        .orElseGet(() -> serving(partition, quickFirst).limit(2).toList());
  }

  /**
   * If a copy fails, the next is asked, until each has had its turn. Long work waits if all are
   * behind the log.
   */
  public <R> Promise<R> ask(Request<R> request, Viewpoint view) {
    return repeater == null && !view.background()
        ? askInTurn(request, view)
        : replica.loop().fork(() -> insistOn(() -> askOrAwait(request, view)));
  }

  private <R> R askOrAwait(Request<R> request, Viewpoint view) {
    try {
      return askInTurn(request, view).await();
    } catch (Unavailable e) {
      BooleanSupplier wanted = () -> repeater == null || repeater.goesOnAfter(e);
      if (!lagging.await(request.partition(), view.position(), _ -> true, wanted)) {
        throw e;
      }
      return askInTurn(request, view).await();
    }
  }

  /**
   * In a fiber, after a call to one copy has failed. Returns true if it was behind the viewpoint,
   * and has now reached it.
   */
  public boolean awaitLagging(
      int partition, String address, Viewpoint view, BooleanSupplier wanted) {
    return lagging.await(partition, view.position(), address::equals, wanted);
  }

  private <R> Promise<R> askInTurn(Request<R> request, Viewpoint view) {
    Promise<R> answer = new Promise<>();
    askInTurn(byPreference(request.partition()), request, view, answer);
    return answer;
  }

  private <R> void askInTurn(
      List<String> addresses, Request<R> request, Viewpoint view, Promise<R> answer) {
    noteAsked(request.partition(), addresses.getFirst());
    Promise<R> reply = ask(addresses.getFirst(), request, view);
    reply.whenDone(
        () -> {
          try {
            answer.complete(reply.await());
          } catch (Unavailable e) {
            if (addresses.size() == 1) {
              answer.fail(e);
            } else {
              if (repeater != null) {
                repeater.note(e);
              }
              askInTurn(addresses.subList(1, addresses.size()), request, view, answer);
            }
          }
        });
  }

  public <R> Promise<R> ask(String address, Request<R> request, Viewpoint view) {
    if (view.background()) {
      return call(address, request, BACKGROUND_TIMEOUT_MS);
    }
    long askedAtMs = replica.loop().millis();
    Promise<R> reply = call(address, request, quickTimeoutMs);
    reply.whenDone(
        () -> {
          if (reply.succeeded()) {
            slow.answered(address, askedAtMs);
          }
        });
    return reply;
  }

  /** For a request that the copy holds while it has no news, so that its time says nothing. */
  public <R> Promise<R> longPoll(String address, Request<R> request) {
    return call(address, request, quickTimeoutMs);
  }

  private <R> Promise<R> call(String address, Request<R> request, long timeout) {
    calls++;
    Promise<R> reply = replica.network().call(address, request, timeout);
    reply.whenDone(
        () -> {
          if (!reply.succeeded()) {
            shun(address);
          }
        });
    return reply;
  }

  /** Asks each partition about its share of the ids, all at once, and waits for the replies. */
  public <R> List<R> askEach(
      IdSet ids, Viewpoint view, BiFunction<Integer, IdSet, Request<R>> request) {
    List<Promise<R>> replies = new ArrayList<>();
    ids.byPartition(replica.partitions())
        .forEach((partition, share) -> replies.add(ask(request.apply(partition, share), view)));
    return Promise.awaitAll(replies);
  }

  /** Does not wait. A copy that has stalled, and so counts as down, may be the one that matters. */
  public void tellAll(Request<Request.Done> request) {
    for (Topology.Node copy :
        replica.cluster().topology().copies(Role.COLLECTOR, request.partition())) {
      replica.network().call(copy.member().address(), request, BACKGROUND_TIMEOUT_MS);
    }
  }

  /** The address of the copy to ask. */
  public String choose(int partition) {
    return byPreference(partition).getFirst();
  }

  private List<String> byPreference(int partition) {
    long now = replica.loop().millis();
    List<String> copies =
        order.of(replica.cluster().topology(), partition).stream()
            .sorted(
                Comparator.<String>comparingLong(copy -> shunnedForMs(copy, now))
                    .thenComparing(slow::contains))
            .toList();
    if (copies.isEmpty()) {
      throw new Unavailable("no copy of index partition " + partition + " is up");
    }
    return copies;
  }

  /**
   * In a fiber. One failed call does not show that a copy has stopped serving, so each is asked.
   */
  private Stream<String> serving(int partition, List<String> copies) {
    long recentMs = replica.time().clockMs() - WITNESS_MAY_LAG_MS;
    return replica
        .network()
        .canvass(copies, new RoutingCalls.Probe(partition), quickTimeoutMs)
        .entrySet()
        .stream()
        .filter(answer -> answer.getValue().clockMs() >= recentMs)
        .map(Map.Entry::getKey);
  }

  private Stream<String> up(int partition) {
    return replica.cluster().topology().copies(Role.COLLECTOR, partition).stream()
        .filter(Topology.Node::up)
        .map(node -> node.member().address());
  }

  private long shunnedForMs(String copy, long now) {
    return Math.max(0, shunnedUntil.getOrDefault(copy, now) - now);
  }
}
