package winnow.audit;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.replica.Checkpoints;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * The copies that have the checkpoint of one marker. One that fails is left out from then on, for
 * as long as its partition has another.
 */
final class CheckpointHolders {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointHolders.class);

  private final Loop loop;
  private final long marker;

  private final AuditTuning tuning;
  private final List<List<Witness>> stores;
  private final List<List<Witness>> indexes;

  /**
   * In a fiber. Copies that are down or behind are left out, but each partition needs one.
   *
   * @param withIndex the partitions whose index copies are wanted. The others count as having none
   */
  CheckpointHolders(
      Loop loop,
      Network network,
      Topology topology,
      long marker,
      AuditTuning tuning,
      IntPredicate withIndex) {
    this.tuning = tuning;
    this.loop = loop;
    this.marker = marker;

    stores = gather(network, topology, Role.STORE, _ -> true);
    indexes = gather(network, topology, Role.COLLECTOR, withIndex);
  }

  long marker() {
    return marker;
  }

  AuditTuning tuning() {
    return tuning;
  }

  int partitions() {
    return stores.size();
  }

  /** The partition's copies that have not failed. Each partition begins with another node's. */
  List<Witness> copies(Role role, int partition) {
    List<Witness> copies = new ArrayList<>(all(role, partition));
    Collections.rotate(copies, -partition);
    copies.removeIf(Witness::hasFailed);
    if (copies.isEmpty() && !all(role, partition).isEmpty()) {
      throw new Unavailable(
          "every %s of partition %d has failed".formatted(role.word(), partition));
    }
    return copies;
  }

  /** In a fiber: asks every copy at once, and returns the answers for each partition. */
  <T> List<Map<Witness, T>> askAll(Role role, Function<Witness, T> question) {
    List<List<Witness>> asked = perPartition(partition -> copies(role, partition));
    List<List<Promise<Optional<T>>>> replies =
        forkAll(asked, copy -> attempt(role, copy, question));
    return perPartition(
        partition -> {
          Map<Witness, T> answers = new LinkedHashMap<>();
          Iterator<Witness> copies = asked.get(partition).iterator();
          for (Optional<T> reply : Promise.awaitAll(replies.get(partition))) {
            Witness copy = copies.next();
            reply.ifPresent(answer -> answers.put(copy, answer));
          }
          return answers;
        });
  }

  /** In a fiber: empty if the copy has failed, and another is left. */
  <T> Optional<T> attempt(Role role, Witness copy, Function<Witness, T> question) {
    try {
      return Optional.of(question.apply(copy));
    } catch (Unavailable e) {
      if (!copy.hasFailed() || all(role, copy.partition()).stream().allMatch(Witness::hasFailed)) {
        throw e;
      }
      LOG.warn("the audit goes on without a copy: {}", e.getMessage());
      return Optional.empty();
    }
  }

  <T> List<T> perPartition(IntFunction<T> each) {
    return IntStream.range(0, partitions()).mapToObj(each).toList();
  }

  private List<Witness> all(Role role, int partition) {
    return (role == Role.STORE ? stores : indexes).get(partition);
  }

  private <T> List<List<Promise<T>>> forkAll(
      List<List<Witness>> witnesses, Function<Witness, T> question) {
    return witnesses.stream()
        .map(copies -> copies.stream().map(copy -> loop.fork(() -> question.apply(copy))).toList())
        .toList();
  }

  private List<List<Witness>> gather(
      Network network, Topology topology, Role role, IntPredicate wanted) {
    List<List<Witness>> candidates =
        IntStream.range(0, topology.partitions())
            .mapToObj(
                partition ->
                    topology.copies(role, partition).stream()
                        .filter(node -> node.up() && wanted.test(partition))
                        .map(
                            node ->
                                new Witness(
                                    network, node.member(), partition, tuning.callTimeoutMs()))
                        .toList())
            .toList();
    List<List<Witness>> auditCopies = new ArrayList<>();
    for (List<Promise<Optional<Witness>>> answers : forkAll(candidates, this::ifReady)) {
      List<Witness> copies = Promise.awaitAll(answers).stream().flatMap(Optional::stream).toList();
      if (copies.isEmpty() && wanted.test(auditCopies.size())) {
        throw new Unavailable(
            "no " + role.word() + " of partition " + auditCopies.size() + " is up and caught up");
      }
      auditCopies.add(copies);
    }
    return auditCopies;
  }

  private Optional<Witness> ifReady(Witness witness) {
    try {
      witness.ask(new Checkpoints.Keep(witness.partition(), marker));
      return Optional.of(witness);
    } catch (Unavailable e) {
      return Optional.empty();
    }
  }
}
