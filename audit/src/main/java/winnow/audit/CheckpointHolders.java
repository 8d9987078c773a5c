package winnow.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.replica.Checkpoints;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/** The copies that have the checkpoint of one marker. */
final class CheckpointHolders {
  private final Loop loop;
  private final long marker;
  private final AuditTuning tuning;
  private final List<List<Witness>> stores;
  private final List<List<Witness>> indexes;

  /** In a fiber. Copies that are down or behind are left out, but each partition needs one. */
  CheckpointHolders(
      Loop loop,
      Network network,
      Topology topology,
      long marker,
      AuditTuning tuning,
      boolean withIndex) {
    this.tuning = tuning;
    this.loop = loop;
    this.marker = marker;
    stores = gather(network, topology, Role.STORE);
    indexes = withIndex ? gather(network, topology, Role.COLLECTOR) : List.of();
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

  /** For each partition, its copies. */
  List<List<Witness>> copies(Role role) {
    return role == Role.STORE ? stores : indexes;
  }

  /** In a fiber: asks every copy at once, and returns the answers for each partition. */
  <T> List<List<T>> askAll(Role role, Function<Witness, T> question) {
    return forkAll(copies(role), question).stream().map(Promise::awaitAll).toList();
  }

  private <T> List<List<Promise<T>>> forkAll(
      List<List<Witness>> witnesses, Function<Witness, T> question) {
    return witnesses.stream()
        .map(copies -> copies.stream().map(copy -> loop.fork(() -> question.apply(copy))).toList())
        .toList();
  }

  private List<List<Witness>> gather(Network network, Topology topology, Role role) {
    List<List<Witness>> candidates =
        IntStream.range(0, topology.partitions())
            .mapToObj(
                partition ->
                    topology.copies(role, partition).stream()
                        .filter(Topology.Node::up)
                        .map(
                            node ->
                                new Witness(
                                    network, node.member(), partition, tuning.callTimeoutMs()))
                        .toList())
            .toList();
    List<List<Witness>> auditCopies = new ArrayList<>();
    for (List<Promise<Optional<Witness>>> answers : forkAll(candidates, this::ifReady)) {
      List<Witness> copies = Promise.awaitAll(answers).stream().flatMap(Optional::stream).toList();
      if (copies.isEmpty()) {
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
