package winnow.simulator.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import winnow.model.message.Api;
import winnow.simulator.oracle.Graph;
import winnow.simulator.oracle.Life;

/** A transaction being put together. It takes versions from the oracle, in place of a read. */
public final class Draft {
  private final Graph graph;
  private final Map<Long, List<Long>> refs = new LinkedHashMap<>();
  private final List<Api.Check> checks = new ArrayList<>();

  private byte[] metadata = {};

  public Draft(Graph graph) {
    this.graph = graph;
  }

  /** Writes the object, creating it if need be, and returns its references for editing. */
  public List<Long> write(long id) {
    Life life = graph.find(id);
    return refs.computeIfAbsent(
        id, _ -> new ArrayList<>(life == null ? List.of() : life.newest().refs()));
  }

  public Draft link(long from, long to) {
    write(from).add(to);
    return this;
  }

  public Draft unlink(long from, long to) {
    write(from).removeAll(List.of(to));
    return this;
  }

  public Draft create(long... ids) {
    Arrays.stream(ids).forEach(this::write);
    return this;
  }

  public Draft check(long id) {
    checks.add(new Api.Check(id, version(id)));
    return this;
  }

  public Draft describe(byte[] bytes) {
    metadata = bytes;
    return this;
  }

  public boolean isEmpty() {
    return refs.isEmpty();
  }

  /** The bodies must make the transaction differ from every other. */
  public Api.Transaction finish(String requestId, Supplier<byte[]> bodies) {
    List<Api.Put> puts = new ArrayList<>();
    refs.forEach(
        (id, ids) ->
            puts.add(
                new Api.Put(
                    id, version(id), ids.stream().mapToLong(ref -> ref).toArray(), bodies.get())));
    return new Api.Transaction(
        requestId,
        puts,
        checks.stream().filter(check -> !refs.containsKey(check.id())).distinct().toList(),
        metadata);
  }

  private long version(long id) {
    Life life = graph.find(id);
    return life == null ? 0 : life.newest().tid();
  }
}
