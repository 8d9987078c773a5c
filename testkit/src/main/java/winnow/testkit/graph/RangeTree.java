package winnow.testkit.graph;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;

/**
 * A B-tree whose leaves link to both siblings, and from which whole ranges are deleted. Its leaves'
 * ids are shuffled within each range, as after many splits.
 */
public final class RangeTree implements Part {
  /** More than the collector judges together with other commits. */
  public static final int LEAVES_A_RANGE = 3_000;

  private static final int LEAVES_A_NODE = 60;

  /** The objects are its top, its inner nodes and then its leaves in order. */
  private record Range(List<Known> objects, Known first, Known last) {
    long top() {
      return objects.getFirst().id();
    }
  }

  private final Session session;
  private final Known root;
  private final List<Range> ranges = new ArrayList<>();
  private final List<Known> deleted = new ArrayList<>();

  private RangeTree(Session session, Known root) {
    this.session = session;
    this.root = root;
  }

  /** Commits a tree with so many ranges, and adds it to the site. */
  public static RangeTree load(Session session, Site site, int count) {
    var tree = new RangeTree(session, session.fresh(1).getFirst());
    session.edit().write(tree.root).link(site.holder(), tree.root.id()).commit();
    Random random = new Random(session.bodies().seed());
    while (tree.ranges.size() < count) {
      tree.append(random);
    }
    return site.add(tree);
  }

  private void append(Random random) {
    int nodes = LEAVES_A_RANGE / LEAVES_A_NODE;
    List<Known> objects = new ArrayList<>(session.fresh(1 + nodes + LEAVES_A_RANGE));
    List<Known> leaves = objects.subList(1 + nodes, objects.size());
    Collections.shuffle(leaves, random);
    Edit edit = session.edit().link(root, objects.getFirst().id());
    edit.write(objects.getFirst(), Known.ids(objects.subList(1, 1 + nodes)));
    for (int i = 0; i < nodes; i++) {
      int first = i * LEAVES_A_NODE;
      edit.write(objects.get(1 + i), Known.ids(leaves.subList(first, first + LEAVES_A_NODE)));
    }
    long before = ranges.isEmpty() ? root.id() : ranges.getLast().last().id();
    for (int i = 0; i < leaves.size(); i++) {
      long after = i + 1 < leaves.size() ? leaves.get(i + 1).id() : root.id();
      edit.write(leaves.get(i), i == 0 ? before : leaves.get(i - 1).id(), after);
    }
    if (!ranges.isEmpty()) {
      Known last = ranges.getLast().last();
      edit.write(last, last.refs()[0], leaves.getFirst().id());
    }
    edit.commit();
    ranges.add(new Range(objects, leaves.getFirst(), leaves.getLast()));
  }

  /** Deletes any range but the first and the last, and joins its neighbours. */
  public Edit.Receipt deleteARange(RandomGenerator random) {
    int at = random.nextInt(1, ranges.size() - 1);
    deleted.addAll(ranges.remove(at).objects());
    Known left = ranges.get(at - 1).last();
    Known right = ranges.get(at).first();
    return session
        .edit()
        .write(root, ranges.stream().mapToLong(Range::top).toArray())
        .write(left, left.refs()[0], right.id())
        .write(right, left.id(), right.refs()[1])
        .commit();
  }

  @Override
  public Census census() {
    return Census.ofLive(living()).plus(Census.ofDead(deleted));
  }

  @Override
  public void check() {
    session.expectLive(living());
    session.expectDead(Known.ids(deleted));
  }

  private List<Known> living() {
    List<Known> living = new ArrayList<>(List.of(root));
    ranges.forEach(range -> living.addAll(range.objects()));
    return living;
  }
}
