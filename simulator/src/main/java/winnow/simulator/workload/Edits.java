package winnow.simulator.workload;

import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import winnow.model.Ids;
import winnow.model.message.Api;
import winnow.simulator.Dice;
import winnow.simulator.oracle.Graph;
import winnow.simulator.oracle.Life;
import winnow.simulator.oracle.Oracle;

/** Makes up transactions, aimed at the places where a collector can go wrong. */
final class Edits {
  private static final int BLOCKS = 8;
  private static final int BLOCK_IDS = 1 << Ids.BLOCK_BITS;

  /** How many ids to allocate. A few from each of several blocks spread over the partitions. */
  static final int IDS = BLOCKS * BLOCK_IDS;

  private final Oracle oracle;
  private final Graph graph;
  private final Dice dice;
  private final Habits habits;
  private final long firstId;
  private final int[] taken = new int[BLOCKS];
  private int block;
  private long requests;
  private long bodies;

  Edits(Oracle oracle, Dice dice, Habits habits, long firstId) {
    this.oracle = oracle;
    this.dice = dice;
    this.habits = habits;
    this.firstId = firstId;
    graph = oracle.graph();
  }

  Api.Transaction any() {
    Draft draft = new Draft(graph);
    for (int edits = dice.oneOf(1, 1, 1, 2, 3); edits > 0 || draft.isEmpty(); edits--) {
      edit(draft);
    }
    return finish(draft);
  }

  /** Uses one of these objects in a single way, so that no other use can cover for it. */
  Api.Transaction touching(List<Life> targets) {
    Draft draft = new Draft(graph);
    Life target = dice.among(targets);
    switch (dice.below(5)) {
      case 0 -> draft.write(target.id());
      case 1 -> dropOne(draft, target);
      case 2 -> draft.check(target.id()).write(live().id());
      default -> draft.link(dice.chance(0.7) ? live().id() : some().id(), target.id());
    }
    return finish(draft);
  }

  /** Makes everything but the root an orphan. */
  Api.Transaction detachingAll() {
    Draft draft = new Draft(graph);
    draft.write(Ids.ROOT).clear();
    return finish(draft);
  }

  /** Other content under a request id that is taken. */
  Api.Transaction impostor(String requestId) {
    return new Draft(graph).create(newId()).finish(requestId, this::body);
  }

  /** The same edit under the same request id, on the versions that the objects have now. */
  Api.Transaction resolved(Api.Transaction stale) {
    Draft draft = new Draft(graph);
    for (Api.Put put : stale.writes()) {
      draft.write(put.id()).clear();
      Arrays.stream(put.refs()).forEach(ref -> draft.link(put.id(), ref));
    }
    stale.checks().stream().filter(_ -> dice.chance(0.8)).forEach(check -> draft.check(check.id()));
    Api.Transaction fresh = draft.finish(stale.requestId(), this::body);
    return stale.edits().isEmpty() ? fresh : withEdits(fresh, new ArrayList<>(stale.edits()));
  }

  private void edit(Draft draft) {
    boolean sparse = graph.present().size() - graph.orphans().size() < habits.objects();
    int choice = dice.below(20);
    if (choice < (sparse ? 8 : 0)) {
      grow(draft);
    } else if (choice < 13) {
      List<Life> parents =
          graph.present().stream()
              .filter(
                  life ->
                      !life.newest().refs().isEmpty()
                          && (graph.isReachable(life.id()) || dice.chance(habits.aim())))
              .toList();
      dropOne(draft, parents.isEmpty() ? live() : dice.among(parents));
    } else if (choice < 17) {
      draft.link(some().id(), some().id());
    } else if (choice < 18) {
      rewrite(draft.write(some().id()));
    } else if (choice < 19) {
      draft.check(some().id());
    } else {
      blunder(draft);
    }
  }

  /** Repeats and a new order change no edge, but make lists that stores keep apart, as splices. */
  private void rewrite(List<Long> refs) {
    if (!refs.isEmpty() && dice.chance(0.5)) {
      refs.addAll(dice.below(refs.size()), Collections.nCopies(dice.below(30), dice.among(refs)));
    }
  }

  private void dropOne(Draft draft, Life parent) {
    List<Long> refs = draft.write(parent.id());
    if (!refs.isEmpty()) {
      Long dropped = refs.remove(dice.below(refs.size()));
      if (dice.chance(0.7)) {
        refs.removeAll(List.of(dropped));
      }
      if (dice.chance(0.15)) {
        draft.link(some().id(), dropped);
      }
    }
  }

  /** A chain or tree of new objects, perhaps with cycles, perhaps never linked in. */
  private void grow(Draft draft) {
    List<Long> family = new ArrayList<>(List.of(some().id()));
    for (long count = 1 + dice.spread(habits.objects() / 2); count > 0; count--) {
      long child = newId();
      long parent =
          dice.chance(0.5) || family.size() == 1
              ? family.getLast()
              : family.get(1 + dice.below(family.size() - 1));
      draft.create(child);
      if (dice.chance(0.9)) {
        draft.link(parent, child);
      }
      if (dice.chance(habits.backLinks())) {
        draft.link(child, parent);
      }
      if (dice.chance(0.2)) {
        draft.link(child, dice.chance(0.5) ? some().id() : dice.among(family));
      }
      family.add(child);
    }
  }

  /** What a client with an old cache does: the id may be reclaimed, or never created. */
  private void blunder(Draft draft) {
    long id = dice.chance(0.8) ? dice.among(graph.all()).id() : newId();
    switch (dice.below(3)) {
      case 0 -> draft.write(id);
      case 1 -> draft.check(id);
      default -> draft.link(live().id(), id);
    }
  }

  private Life some() {
    if (dice.chance(habits.aim())) {
      List<Life> targets = dice.chance(0.5) ? oracle.condemned() : List.of();
      if (targets.isEmpty()) {
        targets = oldestOrphans();
      }
      if (!targets.isEmpty()) {
        return dice.among(targets);
      }
    }
    return live();
  }

  /** The orphans whose window ends next, or has ended. */
  private List<Life> oldestOrphans() {
    List<Life> orphans = graph.orphans();
    long oldest = orphans.stream().mapToLong(Life::neededAt).min().orElse(0);
    long until = Math.max(oldest, oracle.window().time().floor());
    return orphans.stream().filter(life -> life.neededAt() <= until).toList();
  }

  private Life live() {
    return dice.among(
        graph.present().stream().filter(life -> graph.isReachable(life.id())).toList());
  }

  private long newId() {
    if (dice.chance(0.6)) {
      block = dice.below(BLOCKS);
    }
    return firstId + (long) block * BLOCK_IDS + taken[block]++;
  }

  private Api.Transaction finish(Draft draft) {
    if (requests % 3 == 0) {
      draft.describe(Longs.toByteArray(requests));
    }
    String date = requests % 2 == 0 ? "after/" + oracle.lastCommit() + "/" : "";
    Api.Transaction transaction = draft.finish(date + "request-" + ++requests, this::body);
    return dice.chance(0.25) ? withEdits(transaction, new ArrayList<>()) : transaction;
  }

  /** Adds to these edits, in place of most writes of older objects. */
  private Api.Transaction withEdits(Api.Transaction plain, List<Api.Edit> edits) {
    List<Api.Put> writes = new ArrayList<>();
    for (Api.Put put : plain.writes()) {
      if (put.version() != 0 && dice.chance(0.8)) {
        edits.add(asEdit(put));
      } else {
        writes.add(put);
      }
    }
    byte[] unique = Longs.toByteArray(- ++bodies);
    long after = writes.isEmpty() || dice.chance(0.5) ? oracle.lastCommit() : 0;
    return new Api.Transaction(plain.requestId(), writes, edits, plain.checks(), unique, after);
  }

  /** It also adds some that are there already, or that it drops. */
  private Api.Edit asEdit(Api.Put put) {
    List<Long> before = graph.get(put.id()).newest().refs();
    List<Long> after = Longs.asList(put.refs());
    List<Long> add = new ArrayList<>(after);
    add.removeAll(before);
    before.stream().filter(_ -> dice.chance(0.1)).forEach(add::add);
    return new Api.Edit(
        put.id(),
        Longs.toArray(add),
        Longs.toArray(before.stream().filter(id -> !after.contains(id)).toList()));
  }

  private byte[] body() {
    byte[] body = new byte[Long.BYTES + (int) dice.spread(habits.bodyBytes())];
    dice.random().nextBytes(body);
    return ByteBuffer.wrap(body).putLong(++bodies).array();
  }
}
