package winnow.collector;

import static winnow.model.Ids.ROOT;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.LongStream;

/** A live graph of scattered ids, and the commits that keep making candidates deep inside it. */
final class LiveShape {
  enum Kind {
    /** A holder refers to both ends, and each commit appends a link. */
    LIST,
    /** The same, with links in both directions. */
    DOUBLE_LIST,
    /** Each new link takes over an object that is older than the list. */
    OLD_PAYLOADS,
    /** Each commit appends a link and drops the first. */
    QUEUE,
    /** Each commit puts a newer version in front. */
    VERSIONS,
    /** Each commit moves a random link of a doubly linked list to the front. */
    RECENTLY_USED,
    /** Each commit splits a random leaf of a tree whose leaves are chained both ways. */
    B_TREE,
    /** Each commit moves a random subtree of a tree with parent pointers. */
    MOVES,
    /** Each commit advances the one pointer into a ring. */
    RING
  }

  private static final int FAN_OUT = 32;

  private final Scene scene;
  private final Kind kind;
  private final long holder;
  private final long inbox;
  private final LongArrayList payloads = new LongArrayList();
  private final LongArrayList links = new LongArrayList();
  private final Long2LongOpenHashMap parents = new Long2LongOpenHashMap();

  LiveShape(Scene scene, Kind kind, int size, int changes) {
    this.scene = scene;
    this.kind = kind;
    inbox = scene.plant(ROOT, 1, 1, false)[0];
    if (kind == Kind.OLD_PAYLOADS) {
      payloads.addElements(0, LongStream.generate(scene::farId).limit(changes).toArray());
      Scene.Edit edit = scene.edit().link(inbox, payloads.toLongArray());
      payloads.forEach((long id) -> edit.link(id));
      edit.commit();
    }
    holder = scene.plant(ROOT, 3, 1, false)[2];
    links.addElements(0, LongStream.generate(scene::farId).limit(size).toArray());
    build();
  }

  void change() {
    Scene.Edit edit =
        switch (kind) {
          case LIST -> append();
          case DOUBLE_LIST -> append().link(last(), links.getLong(links.size() - 2));
          case OLD_PAYLOADS ->
              append().link(last(), payloads.topLong()).unlink(inbox, payloads.popLong());
          case QUEUE -> append().unlink(holder, links.removeLong(0)).link(holder, first());
          case VERSIONS -> push();
          case RECENTLY_USED -> moveToFront();
          case B_TREE -> split();
          case MOVES -> move();
          case RING -> rotate();
        };
    edit.commit();
  }

  private void build() {
    Scene.Edit edit = scene.edit();
    for (int i = 0; i < links.size(); i++) {
      long id = links.getLong(i);
      long before = i == 0 ? holder : links.getLong(i - 1);
      long parent =
          switch (kind) {
            case MOVES -> i == 0 ? holder : links.getLong(draw(i));
            case B_TREE -> i % FAN_OUT == 0 ? newInnerNode(edit) : parents.get(before);
            default -> before;
          };
      parents.put(id, parent);
      edit.link(parent, id).link(id);
      if (kind == Kind.MOVES) {
        edit.link(id, parent);
      } else if (i > 0 && kind == Kind.B_TREE) {
        join(edit, before, id);
      } else if (i > 0 && (kind == Kind.DOUBLE_LIST || kind == Kind.RECENTLY_USED)) {
        edit.link(id, before);
      }
    }
    edit.commit();
    switch (kind) {
      case RING -> scene.edit().link(last(), first()).commit();
      case VERSIONS, B_TREE, MOVES -> {}
      default -> scene.edit().link(holder, last()).commit();
    }
  }

  private long newInnerNode(Scene.Edit edit) {
    long node = scene.farId();
    edit.link(holder, node);
    return node;
  }

  private Scene.Edit append() {
    long tail = last();
    links.add(scene.farId());
    return scene.edit().link(last()).link(tail, last()).unlink(holder, tail).link(holder, last());
  }

  private Scene.Edit push() {
    long newest = first();
    links.add(0, scene.farId());
    return scene.edit().link(first(), newest).unlink(holder, newest).link(holder, first());
  }

  private Scene.Edit moveToFront() {
    int at = 2 + draw(links.size() - 3);
    long head = first();
    long moved = links.removeLong(at);
    long before = links.getLong(at - 1);
    long after = links.getLong(at);
    links.add(0, moved);
    Scene.Edit edit = scene.edit().unlink(holder, head).link(holder, moved);
    edit.unlink(moved, before, after).unlink(before, moved).unlink(after, moved);
    return join(join(edit, before, after), moved, head);
  }

  /** A full inner node gives half of its leaves to a new one. */
  private Scene.Edit split() {
    int at = draw(links.size() - 1);
    long left = links.getLong(at);
    long right = links.getLong(at + 1);
    long half = scene.farId();
    links.add(at + 1, half);
    Scene.Edit edit = scene.edit().unlink(left, right).unlink(right, left);
    long parent = parents.get(left);
    long[] siblings = scene.graph.refs(parent);
    if (siblings.length >= FAN_OUT) {
      long[] moved = Arrays.copyOf(siblings, FAN_OUT / 2);
      long other = newInnerNode(edit);
      edit.unlink(parent, moved).link(other, moved);
      Arrays.stream(moved).forEach(leaf -> parents.put(leaf, other));
    }
    parents.put(half, parent);
    return join(join(edit.link(parent, half), left, half), half, right);
  }

  private Scene.Edit move() {
    while (true) {
      long moved = links.getLong(1 + draw(links.size() - 1));
      long to = links.getLong(draw(links.size()));
      long from = parents.get(moved);
      if (to != from
          && LongStream.iterate(to, id -> id != holder, parents::get)
              .noneMatch(id -> id == moved)) {
        parents.put(moved, to);
        return join(scene.edit().unlink(from, moved).unlink(moved, from), to, moved);
      }
    }
  }

  private Scene.Edit rotate() {
    links.add(links.removeLong(0));
    return scene.edit().unlink(holder, last()).link(holder, first());
  }

  private static Scene.Edit join(Scene.Edit edit, long one, long other) {
    return edit.link(one, other).link(other, one);
  }

  private long first() {
    return links.getLong(0);
  }

  private long last() {
    return links.topLong();
  }

  private int draw(int bound) {
    return scene.world.random().nextInt(bound);
  }
}
