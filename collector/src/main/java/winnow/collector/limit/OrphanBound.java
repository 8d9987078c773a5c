package winnow.collector.limit;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.LastDrop;
import winnow.model.IdSet;
import winnow.model.Ids;

/**
 * Finds a set that holds all that some commits have orphaned at and below some objects, and perhaps
 * more. It leaves out only what it has a path from the root to, so it need not prove anything
 * detached, nor tell whose orphan it is.
 *
 * <p>All climbs share each round trip, and it goes down from an object whose climb has run out
 * while the others go on. So the round trips follow the graph's depth, not the number of objects.
 *
 * <p>What is {@link Reattached} must count too. So once it meets an object that was linked after
 * the oldest commit, it begins again, and trusts neither such links nor remembered paths.
 */
final class OrphanBound {
  private static final int WIDEN_BY = 4;

  /** While a round trip has fewer rows than this, more cost little, and may find a shorter way. */
  private static final int FEW_ROWS = 256;

  private static final class Node {
    final long id;
    final List<Node> above = new ArrayList<>(1);
    final List<Node> below = new ArrayList<>(1);
    long[] referrers = LongArrays.EMPTY_ARRAY;

    /** Null if they are too many for the row. */
    long @Nullable [] referents = LongArrays.EMPTY_ARRAY;

    boolean isRead;
    boolean isReachable;
    boolean hasLaterLink;
    int lastPass;

    Node(long id) {
      this.id = id;
    }

    boolean hasUntried() {
      return above.size() < referrers.length;
    }
  }

  private final Neighbours neighbours;
  private final ClimbedPaths paths;
  private final long oldestCommit;
  private final long pathsSince;
  private final long began;
  private final IdSet counted;
  private final IdSet started = new IdSet();
  private IdSet reachable = IdSet.of(Ids.ROOT);

  /** It forgets most of those that are decided. */
  private final Long2ObjectOpenHashMap<Node> nodes = new Long2ObjectOpenHashMap<>();

  /** They are still to be read, counted or shown reachable. */
  private final List<Node> starts = new ArrayList<>();

  private boolean doubtsLaterLinks;
  private int pass;

  /**
   * @param dead they count, and are not read
   */
  OrphanBound(
      Neighbours neighbours, ClimbedPaths paths, long oldestCommit, long newestCommit, IdSet dead) {
    this.neighbours = neighbours;
    this.paths = paths;
    this.oldestCommit = oldestCommit;
    began = neighbours.position();
    pathsSince = Math.min(newestCommit, began);
    counted = dead.copy();
  }

  /**
   * In a fiber: all that counts so far, the dead included.
   *
   * @param beforeRound hears how many rows it holds, and may throw to end the work
   */
  IdSet extend(IdSet from, IntConsumer beforeRound) {
    start(from);
    while (!starts.isEmpty()) {
      beforeRound.accept(nodes.size());
      read();
      if (!doubtsLaterLinks && starts.stream().anyMatch(node -> node.hasLaterLink)) {
        beginAgain();
      } else {
        List<Node> ranOut = widenOrRunOut();
        ranOut.forEach(node -> counted.add(node.id));
        starts.stream().filter(this::isDecided).forEach(this::forget);
        starts.removeIf(this::isDecided);
        start(referentsOf(ranOut));
      }
    }
    return counted;
  }

  private boolean isDecided(Node node) {
    return node.isReachable || counted.contains(node.id);
  }

  private void forget(Node node) {
    nodes.remove(node.id);
    node.referrers = LongArrays.EMPTY_ARRAY;
    node.above.clear();
    node.below.clear();
  }

  private void start(IdSet ids) {
    ids.without(counted)
        .forEach(
            id -> {
              if (id != Ids.ROOT && started.add(id)) {
                starts.add(node(id));
              }
            });
  }

  private void beginAgain() {
    doubtsLaterLinks = true;
    reachable = IdSet.of(Ids.ROOT);
    nodes.clear();
    starts.clear();
    start(started.take(Integer.MAX_VALUE));
  }

  private IdSet referentsOf(List<Node> parents) {
    IdSet found = new IdSet();
    IdSet wide = new IdSet();
    for (Node node : parents) {
      if (node.referents == null) {
        wide.add(node.id);
      } else {
        Arrays.stream(node.referents).forEach(found::add);
      }
    }
    found.addAll(neighbours.referents(wide));
    return found;
  }

  /** A start is read even if it is known to be reachable, since it may have a later link. */
  private void read() {
    Long2ObjectOpenHashMap<Node> unread = new Long2ObjectOpenHashMap<>();
    for (List<Node> wanted : List.of(starts, open())) {
      wanted.stream().filter(node -> !node.isRead).forEach(node -> unread.put(node.id, node));
    }
    unread.values().forEach(node -> node.isRead = true);
    for (IdSet ids = IdSet.of(unread.keySet().toLongArray()); !ids.isEmpty(); ) {
      for (Neighbours.Above row : neighbours.above(ids.take(neighbours.batchSize()))) {
        note(unread.get(row.id()), row);
      }
    }
  }

  private void note(Node node, Neighbours.Above row) {
    LastDrop.Link link = row.drop().link();
    node.hasLaterLink = link.commit() > oldestCommit;
    long doubted = doubtsLaterLinks && node.hasLaterLink ? link.referrer() : LastDrop.NO_PARENT;
    long[] referrers =
        Arrays.stream(row.referrers())
            .filter(id -> id != doubted && !counted.contains(id))
            .toArray();
    long provenAt =
        Arrays.stream(referrers)
            .map(this::provenAt)
            .reduce(doubtsLaterLinks ? -1 : row.provenAt(), Math::max);
    if (provenAt >= pathsSince) {
      markReachable(node, provenAt);
    } else if (!node.isReachable) {
      node.referrers = referrers;
      node.referents = row.allReferents() ? row.referents() : null;
      tryReferrers(node, 1);
    }
  }

  private long provenAt(long id) {
    if (doubtsLaterLinks) {
      return reachable.contains(id) ? began : -1;
    }
    return Math.max(paths.provenAt(id), reachable.contains(id) ? pathsSince : -1);
  }

  /** Tries more referrers where the climb has stopped. Returns the starts that have none left. */
  private List<Node> widenOrRunOut() {
    List<Node> open = open();
    int climbing = markBelow(open, node -> !node.isRead);
    List<Node> stopped = open.stream().filter(node -> node.lastPass != climbing).toList();
    int widened = markBelow(stopped, Node::hasUntried);
    List<Node> ranOut =
        starts.stream()
            .filter(node -> !node.isReachable)
            .filter(node -> node.lastPass != climbing && node.lastPass != widened)
            .toList();
    stopped.forEach(this::widen);
    long spareRows = FEW_ROWS - open.stream().filter(node -> !node.isRead).count();
    long most = nodes.size() + spareRows;
    open.stream().takeWhile(_ -> nodes.size() < most).forEach(this::widen);
    return ranOut;
  }

  private void widen(Node node) {
    tryReferrers(node, WIDEN_BY * (node.above.size() + 1));
  }

  private void tryReferrers(Node node, int inAll) {
    while (node.hasUntried() && node.above.size() < inAll) {
      Node referrer = node(node.referrers[node.above.size()]);
      node.above.add(referrer);
      referrer.below.add(node);
      if (referrer.isReachable) {
        markReachable(node, provenAt(referrer.id));
      }
    }
  }

  private void markReachable(Node top, long provenAt) {
    for (ArrayDeque<Node> front = new ArrayDeque<>(List.of(top)); !front.isEmpty(); ) {
      Node node = front.remove();
      if (!node.isReachable) {
        node.isReachable = true;
        reachable.add(node.id);
        front.addAll(node.below);
        if (!node.below.isEmpty()) {
          paths.remember(node.id, Math.min(began, provenAt));
        }
        forget(node);
      }
    }
  }

  /** The starts that are not known to be reachable, and all that has been tried above them. */
  private List<Node> open() {
    List<Node> found = new ArrayList<>();
    pass++;
    visit(starts, found);
    for (int i = 0; i < found.size(); i++) {
      visit(found.get(i).above, found);
    }
    return found;
  }

  /** Returns the pass that marks these tops, and all that hangs from them. */
  private int markBelow(List<Node> among, Predicate<Node> isTop) {
    List<Node> found = new ArrayList<>();
    pass++;
    visit(among.stream().filter(isTop).toList(), found);
    for (int i = 0; i < found.size(); i++) {
      visit(found.get(i).below, found);
    }
    return pass;
  }

  private void visit(List<Node> next, List<Node> found) {
    for (Node node : next) {
      if (!node.isReachable && node.lastPass != pass) {
        node.lastPass = pass;
        found.add(node);
      }
    }
  }

  private Node node(long id) {
    Node node = nodes.get(id);
    if (node == null) {
      node = new Node(id);
      node.isReachable = provenAt(id) >= pathsSince;
      node.isRead = counted.contains(id);
      nodes.put(id, node);
    }
    return node;
  }
}
