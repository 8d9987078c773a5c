package winnow.collector.search;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;

/**
 * Walks from many candidates toward the root at once, holding the rows that it reads.
 *
 * <p>Each round reads one more level. It follows only hints until they run out, or for a few
 * rounds, and then tries more referrers of whatever is still in doubt. Candidates share the rows
 * above them. One that needs too many rows or rounds is left to {@link Climb}.
 */
final class Confirm {
  private static final int WIDEN_EVERY = 8;
  private static final int WIDEN_BY = 4;

  private static final class Node {
    final long id;
    final List<Node> above = new ArrayList<>(1);
    final List<Node> below = new ArrayList<>(1);
    SearchCalls.@Nullable Sketch row;
    int referrersTried;
    int lastPass;
    boolean kept;
    boolean inDoubt;

    /** Set if it is kept because of a path to the root, or to a stamp. */
    Stamp stamp = Stamp.NONE;

    Node(long id) {
      this.id = id;
    }

    boolean isExplored() {
      return row != null && row.allReferrers() && referrersTried == row.referrers().length;
    }
  }

  private final Scout scout;
  private final Findings findings;
  private final Long2ObjectOpenHashMap<Node> nodes = new Long2ObjectOpenHashMap<>();
  private final List<Node> starts = new ArrayList<>();
  private final HintRepairs repairs;
  private int pass;

  private Confirm(Scout scout, Findings findings) {
    this.scout = scout;
    this.findings = findings;
    repairs = new HintRepairs(scout);
  }

  /** Adds the dead to the findings, and returns the candidates that are neither dead nor kept. */
  static IdSet run(Scout scout, Findings findings, IdSet candidates) {
    Confirm confirm = new Confirm(scout, findings);
    candidates.without(findings.members).forEach(id -> confirm.starts.add(confirm.node(id)));
    confirm.explore();
    confirm.repairs.send();
    return confirm.conclude();
  }

  private void explore() {
    int mostRows = starts.size() * WIDEN_EVERY + scout.limits().confirmRows();
    long widthBefore = starts.size();
    for (int round = 1;
        round <= scout.limits().searching().confirmRounds() && nodes.size() <= mostRows;
        round++) {
      List<Node> open = open();
      IdSet unread = unread(open);
      // Walks that keep meeting are on their way up a tree, and their hints are good.
      boolean astray = round % WIDEN_EVERY == 0 && 2 * unread.size() > widthBefore;
      widthBefore = round % WIDEN_EVERY == 0 ? unread.size() : widthBefore;
      if (unread.isEmpty() || astray) {
        int before = open.stream().mapToInt(node -> node.referrersTried).sum();
        open.forEach(node -> tryReferrers(node, WIDEN_BY * (node.referrersTried + 1)));
        if (unread.isEmpty()
            && open.stream().mapToInt(node -> node.referrersTried).sum() == before) {
          return;
        }
        unread = unread(open());
      }
      read(unread);
    }
  }

  /** The candidates that are not kept, and all that is known to be above them. */
  private List<Node> open() {
    return upFrom(starts.stream().filter(node -> !node.kept).toList());
  }

  private List<Node> upFrom(List<Node> from) {
    pass++;
    List<Node> found = new ArrayList<>(from);
    found.forEach(node -> node.lastPass = pass);
    for (int i = 0; i < found.size(); i++) {
      for (Node referrer : found.get(i).above) {
        if (referrer.lastPass != pass) {
          referrer.lastPass = pass;
          found.add(referrer);
        }
      }
    }
    return found;
  }

  private static IdSet unread(List<Node> open) {
    IdSet ids = new IdSet();
    for (Node node : open) {
      if (node.row == null) {
        ids.add(node.id);
      }
    }
    return ids;
  }

  private void read(IdSet ids) {
    Viewpoint view = scout.view();
    for (SearchCalls.Sketches reply :
        scout
            .copies()
            .askEach(
                ids,
                view,
                (to, share) -> new SearchCalls.Read(to, view, scout.walker(false), share))) {
      for (SearchCalls.Sketch row : reply.rows()) {
        Node node = node(row.id());
        node.row = row;
        switch (row.anchor()) {
          case NONE -> tryReferrers(node, 1);
          case ROOT -> keep(node, Stamp.ofTheRoot(view));
          case QUEUED, RECLAIMED -> keep(node, Stamp.NONE);
          case USED -> {
            findings.suspects.add(node.id);
            keep(node, Stamp.NONE);
          }
        }
      }
    }
  }

  private void tryReferrers(Node node, int inAll) {
    if (node.row == null) {
      return;
    }
    long[] referrers = node.row.referrers();
    while (!node.kept && node.referrersTried < Math.min(inAll, referrers.length)) {
      long id = referrers[node.referrersTried++];
      if (findings.members.contains(id)) {
        continue;
      }
      Node referrer = node(id);
      if (referrer.kept) {
        noteWayUp(node, referrer);
        keep(node, referrer.stamp);
      } else {
        node.above.add(referrer);
        referrer.below.add(node);
      }
    }
  }

  private Node node(long id) {
    Node node = nodes.get(id);
    if (node == null) {
      node = new Node(id);
      node.stamp = scout.stamp(id);
      node.kept = !node.stamp.isNone();
      nodes.put(id, node);
    }
    return node;
  }

  private void keep(Node top, Stamp stamp) {
    top.kept = true;
    ArrayDeque<Node> front = new ArrayDeque<>(List.of(top));
    while (!front.isEmpty()) {
      Node node = front.remove();
      node.stamp = stamp;
      if (!stamp.isNone()) {
        scout.stamp(node.id, stamp);
      }
      for (Node referent : node.below) {
        if (!referent.kept) {
          referent.kept = true;
          noteWayUp(referent, node);
          front.add(referent);
        }
      }
    }
  }

  private void noteWayUp(Node from, Node to) {
    if (to.stamp.isOfTheRoot() && from.row != null && from.row.referrers()[0] != to.id) {
      repairs.add(from.id, to.id);
    }
  }

  private IdSet conclude() {
    ArrayDeque<Node> doubtful = new ArrayDeque<>();
    open().stream().filter(node -> !node.isExplored()).forEach(doubtful::add);
    while (!doubtful.isEmpty()) {
      Node node = doubtful.remove();
      if (!node.inDoubt) {
        node.inDoubt = true;
        doubtful.addAll(node.below);
      }
    }
    for (Node dead : upFrom(starts.stream().filter(node -> !node.kept && !node.inDoubt).toList())) {
      SearchCalls.Sketch row = Objects.requireNonNull(dead.row);
      findings.members.add(dead.id);
      if (row.queued()) {
        findings.queued.add(dead.id);
      }
      Arrays.stream(row.referents()).forEach(findings.edge::add);
      if (!row.allReferents()) {
        findings.wide.add(dead.id);
      }
    }
    IdSet undecided = new IdSet();
    starts.stream()
        .filter(node -> node.inDoubt && !node.kept)
        .forEach(node -> undecided.add(node.id));
    return undecided;
  }
}
