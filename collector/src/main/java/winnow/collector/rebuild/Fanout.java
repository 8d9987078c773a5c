package winnow.collector.rebuild;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.collector.rebuild.GraphSender.Receiver;
import winnow.model.message.Request;
import winnow.replica.RefillCalls;
import winnow.replica.Slices;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Retries;
import winnow.runtime.Unavailable;

/**
 * How a build calls the index copies. It is the one job in which every store talks to every
 * collector, often for the first time, and a copy that misses one call is useless. So calls go a
 * few at a time, and outlast a dial that fails. A node that has been silent through all the
 * attempts at one call is not waited for again by the calls that are queued behind it.
 */
final class Fanout {
  private static final Retries RETRIES = new Retries(6, _ -> 10_000, attempt -> attempt * 500L);

  /**
   * Attempts that are all refused take less, and say nothing of the node's other copies. Those to a
   * silent node may take less than their timeouts, since its connections fail first.
   */
  private static final long SILENCE_MS = RefillCalls.LEASE_MS;

  private final Loop loop;
  private final Network network;
  private final int callsAtOnce;
  private final Map<String, Long> answeredAtMs = new HashMap<>();
  private final Set<String> silent = new HashSet<>();

  Fanout(Loop loop, Network network, int callsAtOnce) {
    this.loop = loop;
    this.network = network;
    this.callsAtOnce = callsAtOnce;
  }

  Loop loop() {
    return loop;
  }

  Network network() {
    return network;
  }

  int callsAtOnce() {
    return callsAtOnce;
  }

  /** In a fiber: works through the items in order, a few at a time. */
  <T> void forEach(List<T> items, Consumer<T> work) {
    forEach(items, callsAtOnce, work);
  }

  /** In a fiber: works on all the items together. */
  <T> void forAllAtOnce(List<T> items, Consumer<T> work) {
    forEach(items, items.size(), work);
  }

  /** In a fiber. The request must be harmless to repeat. */
  <R> R ask(String address, Request<R> request) {
    if (silent.contains(address)) {
      throw new Unavailable(address + " has stopped answering");
    }
    long askedAtMs = loop.millis();
    try {
      R reply = RETRIES.ask(network, address, request);
      answeredAtMs.put(address, loop.millis());
      silent.remove(address);
      return reply;
    } catch (Unavailable e) {
      long sinceMs = Math.max(askedAtMs, answeredAtMs.getOrDefault(address, askedAtMs));
      if (loop.millis() - sinceMs >= SILENCE_MS) {
        silent.add(address);
      }
      throw e;
    }
  }

  /** In a fiber: asks for as long as the copy answers that it is busy. */
  void askUntilDone(String address, Request<RefillCalls.Progress> request) {
    for (boolean done = false; !done; ) {
      done = ask(address, request).done();
    }
  }

  /**
   * In a fiber: gives each receiver its partition's part of a slice, if there is one. Returns those
   * that may have missed it, or whose node is silent.
   *
   * @param next where the source's next slice begins
   */
  List<Receiver> deliver(
      List<Receiver> receivers, int source, long next, Map<Integer, byte[]> parts) {
    List<Receiver> wanted = new ArrayList<>(receivers);
    wanted.removeIf(receiver -> !parts.containsKey(receiver.partition()));
    // The calls to one node go together, so that they share packets.
    List<List<Receiver>> byNode =
        new ArrayList<>(
            wanted.stream()
                .collect(
                    Collectors.groupingBy(Receiver::address, TreeMap::new, Collectors.toList()))
                .values());
    // Each store has its own order, or all would call the same few collectors at once.
    Collections.shuffle(byNode, loop.random());
    Set<Receiver> failed = new HashSet<>();
    Consumer<Receiver> give =
        receiver -> {
          try {
            askUntilDone(
                receiver.address(),
                new RefillCalls.Add(
                    receiver.partition(),
                    receiver.session(),
                    source,
                    next == Slices.END ? Long.MAX_VALUE : next - 1,
                    Objects.requireNonNull(parts.get(receiver.partition()))));
          } catch (Unavailable e) {
            failed.add(receiver);
          }
        };
    int nodesAtOnce = Math.max(1, callsAtOnce * byNode.size() / Math.max(1, wanted.size()));
    forEach(byNode, nodesAtOnce, node -> forEach(node, give));
    return receivers.stream()
        .filter(receiver -> failed.contains(receiver) || silent.contains(receiver.address()))
        .toList();
  }

  private <T> void forEach(List<T> items, int atOnce, Consumer<T> work) {
    Iterator<T> next = items.iterator();
    Promise.awaitAll(
        Stream.generate(() -> loop.fork(() -> drain(next, work)))
            .limit(Math.min(atOnce, items.size()))
            .toList());
  }

  private static <T> boolean drain(Iterator<T> items, Consumer<T> work) {
    while (items.hasNext()) {
      work.accept(items.next());
    }
    return true;
  }
}
