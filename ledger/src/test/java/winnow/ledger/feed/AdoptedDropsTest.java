package winnow.ledger.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.model.log.Batch;
import winnow.model.log.Commit;
import winnow.model.log.Entry;
import winnow.model.log.RequestKey;
import winnow.model.log.Write;
import winnow.runtime.Host;
import winnow.runtime.KeyValues;
import winnow.runtime.Loop;
import winnow.world.World;

/** After an upgrade, the history of drops has the commits that only the feed knew. */
class AdoptedDropsTest {
  private static final long COMMITS = 10_000;

  @Test
  void eachCommitThroughTheUpgradeMayHaveDroppedFromAllThatItWrote() {
    List<Entry> commits =
        LongStream.rangeClosed(1, COMMITS).mapToObj(tid -> commit(tid, emptying(tid))).toList();

    assertThat(adopted(commits, COMMITS - 1))
        .allMatch(drop -> drop.unexamined() && drop.rewritten()[0] == drop.tid())
        .map(DropHistory.Drop::tid)
        .isEqualTo(LongStream.range(1, COMMITS).boxed().toList());
  }

  private static List<DropHistory.Drop> adopted(List<Entry> commits, long through) {
    World world = new World(1);
    Host host = world.host("a");
    Loop loop = host.newLoop("ledger");
    KeyValues table = host.disk().openKeyValues("table");
    ChangeHistory feed = new ChangeHistory(table, 0, 0, FeedTuning.STANDARD);
    feed.apply(new Batch(0, commits));
    List<KeyValues.Change> rows = new ArrayList<>();
    feed.save(rows::add);
    table.write(rows);
    DropHistory.adopt(feed, 0, through, table);
    long[] tids = commits.stream().mapToLong(Entry::tid).toArray();
    return world.call(
        loop, () -> List.copyOf(new DropHistory(table).among(tids, Optional::of, loop).values()));
  }

  private static Write emptying(long id) {
    return Write.replacing(id, new long[] {0}, new long[0], new byte[0]);
  }

  private static Entry commit(long tid, Write... writes) {
    return new Entry(tid, new Commit(new RequestKey(0, tid, 0), List.of(writes)));
  }
}
