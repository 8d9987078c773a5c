package winnow.testkit.graph;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongUnaryOperator;
import winnow.testkit.graph.layout.Layout;
import winnow.testkit.graph.layout.Placement;

/**
 * A long chain of links that one writer keeps changing at its ends. Each change drops a reference
 * to a link that stays alive only through many others. For one thread.
 */
public final class LinkedChain implements Part {
  private static final int LINKS_A_COMMIT = 5_000;

  /** What a holder refers to, and what each commit does. */
  public enum Kind {
    /** The first link and the last. A commit appends a link. */
    LIST,
    /** The newest version, which refers to the one before. A commit puts a newer one in front. */
    VERSIONS,
    /** The first link and the last. A commit appends a link and drops the first. */
    QUEUE
  }

  private final Session session;
  private final Kind kind;
  private final Known holder;
  private final LongUnaryOperator ids;
  private final Deque<Known> links = new ArrayDeque<>();
  private final List<Known> dropped = new ArrayList<>();
  private long made;

  private LinkedChain(Session session, Kind kind, Known holder, LongUnaryOperator ids) {
    this.session = session;
    this.kind = kind;
    this.holder = holder;
    this.ids = ids;
  }

  /**
   * Commits a chain without dropping any reference, and adds it to the site.
   *
   * @param changes how often it may be changed afterwards
   */
  public static LinkedChain load(
      Session session, Site site, Kind kind, Layout layout, long length, long changes) {
    if (layout == Layout.SPARSE) {
      throw new IllegalArgumentException(
          "a chain is committed, so its ids cannot be sparse: choose another --layout");
    }
    Placement placement = layout.placement(session.bodies().seed(), length + changes);
    LongUnaryOperator ids = session.allocate(length + changes);
    var chain = new LinkedChain(session, kind, site.holder(), ids.compose(placement::position));
    while (chain.made < length) {
      chain.extend((int) Math.min(LINKS_A_COMMIT, length - chain.made));
    }
    chain.pointAtEnds(session.edit()).commit();
    return site.add(chain);
  }

  public Edit.Receipt change() {
    Known link = nextLink();
    Edit edit = session.edit();
    if (kind == Kind.VERSIONS) {
      edit.write(link, links.getFirst().id());
      links.addFirst(link);
    } else {
      edit.write(link).write(links.getLast(), link.id());
      links.addLast(link);
    }
    if (kind == Kind.QUEUE) {
      dropped.add(links.removeFirst());
    }
    return pointAtEnds(edit).commit();
  }

  @Override
  public Census census() {
    return Census.ofLive(List.copyOf(links)).plus(Census.ofDead(dropped));
  }

  @Override
  public void check() {
    session.expectLive(List.copyOf(links));
    session.expectDead(Known.ids(dropped));
  }

  private void extend(int count) {
    Edit edit = session.edit();
    Known last = links.isEmpty() ? holder : links.getLast();
    for (int i = 0; i < count; i++) {
      links.addLast(nextLink());
      edit.write(last, links.getLast().id());
      last = links.getLast();
    }
    edit.write(last).commit();
  }

  private Edit pointAtEnds(Edit edit) {
    long first = links.getFirst().id();
    return kind == Kind.VERSIONS
        ? edit.write(holder, first)
        : edit.write(holder, first, links.getLast().id());
  }

  private Known nextLink() {
    return new Known(ids.applyAsLong(made++));
  }
}
