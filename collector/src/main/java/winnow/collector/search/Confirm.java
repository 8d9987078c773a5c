package winnow.collector.search;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.model.log.CollectorRecord;

/**
 * Walks up from many objects at once, holding the rows that it reads, until each has met one of
 * lower rank or has nowhere left to go.
 *
 * <p>Each round reads one more level. It follows only hints until they run out, or for a few
 * rounds, and then tries more referrers of whatever is still in doubt. Walks share the rows above
 * them. One that needs too many rows or rounds is left to {@link UnboundedConfirm}.
 */
final class Confirm {
  private static final int WIDEN_EVERY = 8;
  private static final int WIDEN_BY = 4;
  private static final Comparator<Node> BY_RANK = Comparator.comparing(node -> node.rank);

  private static final class Node {
    final long id;
    final List<Node> above = new ArrayList<>(1);
    final List<Node> below = new ArrayList<>(1);
    SearchCalls.@Nullable Sketch row;
    Rank rank = Rank.TOP;

    /** If it is an orphan, its window did not end before this TID's. */
    long due;

    int referrersTried;
    int lastPass;

    /** The next object on the way to the top that {@link #hangFrom} chose for it. */
    @Nullable Node up;

    boolean isStart;
    boolean kept;
    boolean inDoubt;

    Node(long id) {
      this.id = id;
    }

    boolean isExplored() {
      return row != null && row.allReferrers() && referrersTried == row.referrers().length;
    }

    boolean isInUse() {
      return row != null && row.anchor() != Anchor.NONE;
    }
  }

  private final SearchContext context;
  private final Findings findings;

  /** Whether the walks start at candidates, and not at referents of the members. */
  private final boolean ofCandidates;

  private final Long2ObjectOpenHashMap<Node> nodes = new Long2ObjectOpenHashMap<>();
  private final List<Node> starts = new ArrayList<>();
  private final Lowering lowering;
  private int pass;

  /** A row that was used after the sweep began may name referrers that are as new. */
  private long position;

  private Confirm(SearchContext context, Findings findings, boolean ofCandidates) {
    this.context = context;
    this.findings = findings;
    this.ofCandidates = ofCandidates;
    lowering = new Lowering(context);
    position = context.view().position();
    node(Ids.ROOT).rank = Rank.BOTTOM;
  }

  /**
   * Adds the dead to the findings, and returns those that are neither dead nor kept. Each that is
   * kept has a support or another turn.
   */
  static IdSet candidates(SearchContext context, Findings findings, IdSet ids) {
    return new Confirm(context, findings, true).run(ids);
  }

  /**
   * The same for referents of the members, whose release will queue them if need be. What ranks
   * above a member may hang from it, so only what ranks below all of them keeps a referent.
   */
  static IdSet referents(SearchContext context, Findings findings, IdSet ids) {
    return new Confirm(context, findings, false).run(ids);
  }

  private IdSet run(IdSet ids) {
    ids.without(findings.members).forEach(id -> starts.add(node(id)));
    starts.forEach(start -> start.isStart = true);
    explore();
    if (ofCandidates) {
      // The furthest first: a long path that is lowered spares the candidates on it a walk.
      hangFrom(open().reversed().stream().filter(Node::isInUse).toList());
      undecided().forEach(start -> support(start, true));
    }
    lowering.send();
    return conclude();
  }

  private void explore() {
    int mostRows = starts.size() * WIDEN_EVERY + context.limits().confirmRows();
    long widthBefore = starts.size();
    for (int round = 1;
        round <= context.limits().searching().confirmRounds() && nodes.size() <= mostRows;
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
      context.with(context.view().at(position)).sketch(unread).forEach(this::note);
      keepThoseUnderLower();
    }
  }

  private List<Node> undecided() {
    return starts.stream().filter(node -> !node.kept).sorted(BY_RANK).toList();
  }

  /** The starts that are not kept, and all that is known to be above them. */
  private List<Node> open() {
    return upFrom(starts.stream().filter(node -> !node.kept).toList());
  }

  private List<Node> upFrom(List<Node> from) {
    pass++;
    List<Node> found = new ArrayList<>(from);
    found.forEach(node -> node.lastPass = pass);
    for (int i = 0; i < found.size(); i++) {
      found.get(i).up = null;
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
      if (node.row == null && node.id != Ids.ROOT) {
        ids.add(node.id);
      }
    }
    return ids;
  }

  private void note(SearchCalls.Sketch row) {
    Node node = node(row.id());

    position = Math.max(position, row.used());
    node.row = row;
    node.due = row.due();
    node.rank = row.rank();
    node.kept =
        node.isStart
            && (ofCandidates ? findings.keepsItself(row, context) : node.isInUse() || row.hidden());

    tryReferrers(node, 1);
  }

  private void tryReferrers(Node node, int inAll) {
    long[] referrers = node.row == null ? new long[0] : node.row.referrers();
    while (node.referrersTried < Math.min(inAll, referrers.length)) {
      long id = referrers[node.referrersTried++];
      if (findings.members.contains(id)) {
        node.due = Math.max(node.due, findings.due);
      } else {
        Node referrer = node(id);
        node.above.add(referrer);
        referrer.below.add(node);
      }
    }
  }

  private Node node(long id) {
    return nodes.computeIfAbsent(id, Node::new);
  }

  private void keepThoseUnderLower() {
    List<Node> undecided = undecided();
    if (!undecided.isEmpty()) {
      Node highest = undecided.getLast();
      hangFrom(open().stream().filter(node -> mayKeep(node, highest)).sorted(BY_RANK).toList());
      for (Node start : undecided) {
        if (ofCandidates) {
          support(start, false);
        } else if (wayUp(start).anyMatch(node -> mayKeep(node, start))) {
          support(start, false); // That spares it a turn of its own when it is released.
          start.kept = true;
        }
      }
    }
  }

  /** Gives each object of the last pass a way up to the first of these that reaches it. */
  private void hangFrom(List<Node> tops) {
    int unhung = pass++;
    ArrayDeque<Node> front = new ArrayDeque<>();
    for (Node top : tops) {
      if (top.lastPass == unhung) {
        top.lastPass = pass;
        front.add(top);
      }
      while (!front.isEmpty()) {
        Node node = front.remove();
        for (Node referent : node.below) {
          if (referent.lastPass == unhung) {
            referent.lastPass = pass;
            referent.up = node;
            front.add(referent);
          }
        }
      }
    }
  }

  private boolean mayKeep(Node node, Node start) {
    return ofCandidates
        ? node.rank.isBelow(start.rank)
        : node.isInUse() || node.rank.isBelow(start.rank.min(findings.lowest));
  }

  private static Stream<Node> wayUp(Node start) {
    return Stream.iterate(start, node -> node.up != null, node -> Objects.requireNonNull(node.up))
        .map(node -> Objects.requireNonNull(node.up));
  }

  /**
   * Keeps the start if its way up has an object so much lower that the path fits in between.
   *
   * @param orTop whether the way ends at an object in use, which will do if nothing is lower
   */
  private void support(Node start, boolean orTop) {
    if (start.kept || start.up == null) {
      return;
    }
    List<Node> path = new ArrayList<>();
    for (Node at = start.up; at != null; at = at.up) {
      if (Slots.fit(path.size(), at.rank, start.rank)) {
        boolean reclaimed = at.rank.equals(Rank.BOTTOM) && at.id != Ids.ROOT;
        var slots = reclaimed ? Slots.below(start.rank) : Slots.above(at.rank, start.rank);
        lower(start, path.reversed(), at.id, slots);
        return;
      }
      path.add(at);
    }
    if (orTop) {

      var slots = Slots.below(start.rank);
      lower(start, path.reversed(), CollectorRecord.Lowered.NO_SUPPORT, slots);
    }
  }

  private void lower(Node start, List<Node> path, long anchor, Slots slots) {
    long support = anchor;
    long depth = 0;
    for (Node node : path) {
      Rank rank = slots.at(++depth);
      if (rank.isBelow(node.rank)) {
        lowering.lower(node.id, rank, support);
        dateBy(node);
        node.rank = rank;
        node.kept = true;
      }
      support = node.id;
    }
    lowering.lower(start.id, start.rank, support);
    dateBy(start);
    start.kept = true;
  }

  private void dateBy(Node lowered) {
    if (lowered.row != null && !lowered.row.supported()) {
      lowering.standsFor(lowered.row.due());
    }
  }

  /** Each of the last pass's objects fell due with the latest of those that reach it. */
  private void noteDue(List<Node> dead) {
    hangFrom(dead.stream().sorted(Comparator.comparingLong(node -> -node.due)).toList());
    for (Node node : dead) {
      if (node.up == null) {
        findings.due = Math.min(findings.due, node.due);
      }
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
    List<Node> found = upFrom(starts.stream().filter(node -> !node.kept && !node.inDoubt).toList());
    found.removeIf(node -> Objects.requireNonNull(node.row).hidden());
    noteDue(found);
    for (Node dead : found) {
      SearchCalls.Sketch row = Objects.requireNonNull(dead.row);
      findings.members.add(dead.id);
      findings.followsARelease |= ofCandidates && dead.isStart && row.released();
      findings.lowest = findings.lowest.min(dead.rank);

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
