package winnow.testkit.graph;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.testkit.Parallel;

/**
 * A graph of constant live size, whose objects are created, moved, linked across and dropped at
 * random. Detached ones are edited and linked to each other too. One thread owns it.
 */
public final class Tangle implements Part {
  private static final int SECTIONS = 64;
  private static final int MOST_PARTS = 6;

  /** New ids come from many ranges at once, as they do from many application servers. */
  private static final int ID_SUPPLIES = 64;

  private static final int IDS_A_SUPPLY = 4_096;

  /** An orphan that will never be used again. Its window cannot end before that instant. */
  public record Abandoned(long id, long windowEnd) {}

  private static final class Node {
    final Known known;
    @Nullable Node parent;

    /** An instant at which it was reachable, or reached from an object that was being used. */
    long keptAt = System.nanoTime();

    Node(Known known) {
      this.known = known;
    }
  }

  /** A commit, the objects that it writes or links, and what follows if it is accepted. */
  private record Step(Edit edit, List<Node> used, Runnable accepted) {}

  private final Session session;
  private final RandomGenerator random;
  private final long wanted;
  private final List<Node> sections;
  private final Long2ObjectMap<Node> nodes = new Long2ObjectLinkedOpenHashMap<>();
  private final List<List<Known>> supplies =
      Stream.<List<Known>>generate(ArrayList::new).limit(ID_SUPPLIES).toList();
  private final LongArrayList deadIds = new LongArrayList();
  private long deadBytes;
  private List<Node> live;
  private List<Node> detached = List.of();

  /** It starts empty, and grows to about the wanted number of live objects. */
  public Tangle(Session session, Site site, long wanted, RandomGenerator random) {
    this.session = session;
    this.random = random;
    this.wanted = wanted;
    sections = site.holders(SECTIONS).stream().map(Node::new).toList();
    sections.forEach(section -> nodes.put(section.known.id(), section));
    live = sections;
  }

  /** As of the last survey. */
  public int liveObjects() {
    return live.size();
  }

  /** Makes up to so many commits side by side, on different objects. Gives those accepted. */
  public List<Edit.Receipt> change(int most) {
    Set<Node> busy = new HashSet<>();
    List<Step> steps = new ArrayList<>();
    for (int tries = 0; steps.size() < most && tries < 4 * most; tries++) {
      choose()
          .filter(step -> Collections.disjoint(busy, step.used))
          .ifPresent(
              step -> {
                busy.addAll(step.used);
                steps.add(step);
              });
    }
    var outcomes =
        new ArrayList<>(Collections.nCopies(steps.size(), Optional.<Edit.Receipt>empty()));
    Parallel.each(steps.size(), steps.size(), i -> outcomes.set(i, commit(steps.get(i))));
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
      outcomes
          .get(i)
          .ifPresent(
              receipt -> {
                step.used.forEach(node -> node.keptAt = receipt.sent());
                step.accepted.run();
              });
    }
    return outcomes.stream().flatMap(Optional::stream).toList();
  }

  /**
   * Finds what is live now. Gives the orphans that have not been used for half a window, oldest
   * first, and leaves them alone from now on.
   */
  public List<Abandoned> survey() {
    long now = System.nanoTime();
    return survey(now, now - session.window().toNanos() / 2);
  }

  /** Abandons every orphan. The site counts the sections itself. */
  @Override
  public Census census() {
    long now = System.nanoTime();
    survey(now, now);
    return Census.ofLive(belowSections()).plus(new Census(0, 0, deadIds.size(), deadBytes));
  }

  @Override
  public void check() {
    session.expectLive(belowSections());
    session.expectDead(deadIds.toLongArray());
  }

  private List<Known> belowSections() {
    return live.stream().skip(SECTIONS).map(node -> node.known).toList();
  }

  private List<Abandoned> survey(long now, long usedSince) {
    Set<Node> seen = new HashSet<>();
    live = reach(sections, now, seen);
    List<Node> newestFirst =
        nodes.values().stream()
            .filter(node -> !seen.contains(node))
            .sorted(Comparator.comparingLong(node -> now - node.keptAt))
            .toList();
    detached = new ArrayList<>();
    List<Node> old = new ArrayList<>();
    for (Node top : newestFirst) {
      (top.keptAt - usedSince > 0 ? detached : old).addAll(reach(List.of(top), top.keptAt, seen));
    }
    return old.reversed().stream().map(this::abandon).toList();
  }

  /** The objects not yet seen that the tops reach, tops first. They are kept as long. */
  private List<Node> reach(List<Node> tops, long keptAt, Set<Node> seen) {
    List<Node> reached = new ArrayList<>(tops);
    reached.removeIf(top -> !seen.add(top));
    for (int i = 0; i < reached.size(); i++) {
      reached.get(i).keptAt = keptAt;
      for (long id : reached.get(i).known.refs()) {
        if (seen.add(nodes.get(id))) {
          reached.add(nodes.get(id));
        }
      }
    }
    return reached;
  }

  private Abandoned abandon(Node node) {
    nodes.remove(node.known.id());
    node.parent = null;
    deadIds.add(node.known.id());
    deadBytes += node.known.length();
    return new Abandoned(node.known.id(), node.keptAt + session.window().toNanos());
  }

  /** Only a long stall lets one of its objects go first. */
  private Optional<Edit.Receipt> commit(Step step) {
    Node oldest = Collections.min(step.used, (a, b) -> Long.signum(a.keptAt - b.keptAt));
    return Session.relink(step.edit, oldest.known.id(), oldest.keptAt + session.window().toNanos());
  }

  private Optional<Step> choose() {
    int lot = random.nextInt(100);
    boolean inTrash = !detached.isEmpty() && random.nextBoolean();
    List<Node> among = inTrash ? detached : live;
    if (lot < 25) {
      return Optional.of(save(any(among)));
    } else if (lot < 40) {
      return move(any(live), any(live));
    } else if (lot < 50) {
      return Optional.of(link(any(among), any(among)));
    } else if (lot < (live.size() < wanted ? 95 : 60)) {
      return Optional.of(createUnder(any(live)));
    }
    return dropFrom(any(live));
  }

  private Step save(Node node) {
    return new Step(session.edit().write(node.known, node.known.refs()), List.of(node), () -> {});
  }

  private Step link(Node from, Node to) {
    return new Step(session.edit().link(from.known, to.known.id()), List.of(from, to), () -> {});
  }

  private Optional<Step> move(Node node, Node to) {
    Node from = node.parent;
    if (from == null || from == to || !nodes.containsKey(from.known.id()) || isBelow(to, node)) {
      return Optional.empty();
    }
    Edit edit = without(from, node).link(to.known, node.known.id());
    return Optional.of(new Step(edit, List.of(from, to, node), () -> node.parent = to));
  }

  /** Moves side by side can close a circle, which counts as below everything. */
  private boolean isBelow(Node lower, Node top) {
    Node at = lower;
    for (int i = 0; at != null && at != top && i < nodes.size(); i++) {
      at = at.parent;
    }
    return at != null;
  }

  /** A head, and parts that point back at it. */
  private Step createUnder(Node parent) {
    Node head = fresh();
    List<Node> parts = Stream.generate(this::fresh).limit(1 + random.nextInt(MOST_PARTS)).toList();
    Edit edit = session.edit().link(parent.known, head.known.id());
    edit.write(head.known, parts.stream().mapToLong(part -> part.known.id()).toArray());
    parts.forEach(part -> edit.write(part.known, head.known.id()));
    return new Step(
        edit,
        List.of(parent),
        () -> {
          add(head, parent);
          parts.forEach(part -> add(part, head));
        });
  }

  private void add(Node node, Node parent) {
    node.parent = parent;
    node.keptAt = parent.keptAt;
    nodes.put(node.known.id(), node);
  }

  private Optional<Step> dropFrom(Node from) {
    long[] refs = from.known.refs();
    if (refs.length == 0) {
      return Optional.empty();
    }
    Node target = nodes.get(refs[random.nextInt(refs.length)]);
    return Optional.of(
        new Step(
            without(from, target),
            List.of(from, target),
            () -> target.parent = target.parent == from ? null : target.parent));
  }

  private Edit without(Node from, Node target) {
    long[] rest = Arrays.stream(from.known.refs()).filter(id -> id != target.known.id()).toArray();
    return session.edit().write(from.known, rest);
  }

  private Node fresh() {
    List<Known> supply = any(supplies);
    if (supply.isEmpty()) {
      supply.addAll(session.fresh(IDS_A_SUPPLY).reversed());
    }
    return new Node(supply.removeLast());
  }

  private <T> T any(List<T> list) {
    return list.get(random.nextInt(list.size()));
  }
}
