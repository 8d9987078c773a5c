package winnow.collector.limit;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.model.IdSet;

/**
 * Climbs from many objects together, one round trip a level, and holds the rows that it reads. So
 * the everyday orphans of a thousand commits cost about as many round trips as one commit's.
 *
 * <p>It follows one referrer of each object until those run out, and then tries more. What lies too
 * deep or under too much is left undecided.
 */
final class JointClimb {
  /** What is known so far, and where the climb puts what it finds. Reading waits. */
  interface Graph {
    /** Leaves out the reclaimed. */
    List<Neighbours.Above> read(IdSet ids);

    LongStream waysUp(Neighbours.Above row);

    boolean isReachable(long id);

    boolean isDetached(long id);

    boolean findsLongPath(long from);

    /** Those of the rows that count as reachable, whatever refers to them. */
    IdSet cutOffLater(List<Neighbours.Above> rows);
  }

  record Verdicts(IdSet reachable, IdSet detached, List<Neighbours.Above> rows) {}

  private static final int WIDEN_EVERY = 8;
  private static final int WIDEN_BY = 4;
  private static final int ROWS_A_START = 8;
  private static final int SPARE_ROWS = 1_024;

  private static final class Node {
    final long id;
    final List<Node> above = new ArrayList<>(1);
    final List<Node> below = new ArrayList<>(1);
    Neighbours.@Nullable Above row;
    long[] referrers = LongArrays.EMPTY_ARRAY;
    int tried;
    boolean isRead;

    Node(long id) {
      this.id = id;
    }

    boolean isExplored() {
      return isRead && tried == referrers.length && (row == null || row.whole());
    }
  }

  private final Graph graph;
  private final Long2ObjectOpenHashMap<Node> nodes = new Long2ObjectOpenHashMap<>();
  private final List<Node> starts = new ArrayList<>();
  private final List<Neighbours.Above> rowsRead = new ArrayList<>();
  private final IdSet reachable = new IdSet();

  private JointClimb(Graph graph) {
    this.graph = graph;
  }

  /** In a fiber. The verdicts cover objects above the ids too. */
  static Verdicts run(Graph graph, IdSet from) {
    JointClimb climb = new JointClimb(graph);
    from.forEach(id -> climb.starts.add(climb.node(id)));
    climb.explore();
    return climb.conclude();
  }

  private void explore() {
    int mostRows = starts.size() * ROWS_A_START + SPARE_ROWS;
    for (int round = 1; nodes.size() <= mostRows; round++) {
      if (round > Reachability.HINT_STEPS) {
        followLongPaths(unread());
        return;
      }
      IdSet unread = unread();
      if (unread.isEmpty() || round % WIDEN_EVERY == 0) {
        List<Node> untried =
            open().stream().filter(node -> node.tried < node.referrers.length).toList();
        if (unread.isEmpty() && untried.isEmpty()) {
          return;
        }
        untried.forEach(node -> tryReferrers(node, WIDEN_BY * (node.tried + 1)));
        unread = unread();
      }
      if (!unread.isEmpty() && nodes.size() <= mostRows) {
        unread.forEach(id -> node(id).isRead = true);
        graph.read(unread).forEach(this::note);
      }
    }
  }

  /** A climb that is this deep and no wider than it began is on lists. */
  private void followLongPaths(IdSet ends) {
    if (ends.size() <= starts.size()) {
      for (long end : ends.toArray()) {
        if (isReachable(end) || graph.findsLongPath(end)) {
          spreadDown(List.of(node(end)), reachable);
        }
      }
    }
  }

  private void note(Neighbours.Above row) {
    Node node = node(row.id());
    node.row = row;
    rowsRead.add(row);
    node.referrers = graph.waysUp(row).filter(id -> !graph.isDetached(id)).toArray();
    if (LongStream.of(node.referrers).anyMatch(this::isReachable)) {
      spreadDown(List.of(node), reachable);
    } else {
      tryReferrers(node, 1);
    }
  }

  private boolean isReachable(long id) {
    return reachable.contains(id) || graph.isReachable(id);
  }

  private void tryReferrers(Node node, int inAll) {
    while (node.tried < Math.min(inAll, node.referrers.length)) {
      Node referrer = node(node.referrers[node.tried++]);
      node.above.add(referrer);
      referrer.below.add(node);
      if (isReachable(referrer.id)) {
        spreadDown(List.of(node), reachable);
      }
    }
  }

  /**
   * An object is detached if all that lies above it has been read, and none of that is reachable.
   */
  private Verdicts conclude() {
    List<Neighbours.Above> rows = new ArrayList<>();
    for (Node node : open()) {
      if (node.row != null) {
        rows.add(node.row);
      }
    }
    graph.cutOffLater(rows).forEach(id -> spreadDown(List.of(node(id)), reachable));
    List<Node> open = open();
    IdSet inDoubt = new IdSet();
    spreadDown(open.stream().filter(node -> !node.isExplored()).toList(), inDoubt);
    IdSet detached = new IdSet();
    open.forEach(node -> detached.add(node.id));
    return new Verdicts(reachable, detached.without(inDoubt), rowsRead);
  }

  private IdSet unread() {
    IdSet ids = new IdSet();
    open().stream().filter(node -> !node.isRead).forEach(node -> ids.add(node.id));
    return ids;
  }

  /** The starts that are not known to be reachable, and all that has been tried above them. */
  private List<Node> open() {
    List<Node> found = new ArrayList<>();
    IdSet seen = new IdSet();
    Consumer<Node> add =
        node -> {
          if (!reachable.contains(node.id) && seen.add(node.id)) {
            found.add(node);
          }
        };
    starts.forEach(add);
    for (int i = 0; i < found.size(); i++) {
      found.get(i).above.forEach(add);
    }
    return found;
  }

  private static void spreadDown(List<Node> tops, IdSet marks) {
    for (ArrayDeque<Node> front = new ArrayDeque<>(tops); !front.isEmpty(); ) {
      Node node = front.remove();
      if (marks.add(node.id)) {
        front.addAll(node.below);
      }
    }
  }

  private Node node(long id) {
    return nodes.computeIfAbsent(id, Node::new);
  }
}
