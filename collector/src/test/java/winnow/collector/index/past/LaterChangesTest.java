package winnow.collector.index.past;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.Row;
import winnow.collector.index.Unbuffered;
import winnow.model.IdSet;
import winnow.model.ReferenceDiff;

class LaterChangesTest {
  private static final int OBJECTS = 4;

  /** The commit whose TID is its place in the list, from 1, added or dropped one referrer. */
  private record Flip(int id, long referrer) {}

  private final Unbuffered stored = new Unbuffered();
  private final Random random = new Random(1);
  private final List<Flip> commits = new ArrayList<>();
  private final long[] used = new long[OBJECTS];
  private Dates dates = new Dates(stored, 16, 1 << 20);
  private int judged;

  @ParameterizedTest
  @ValueSource(ints = {0, 1_500, 1 << 20})
  void aSumIsRightWhereverItHasBeenMovedAndWhateverWasJudged(int cacheBytes) {
    dates = new Dates(stored, 16, cacheBytes);
    LaterChanges[] own = new LaterChanges[OBJECTS];
    for (int step = 0; step < 3_000; step++) {
      commit(random.nextInt(random.nextInt(20) == 0 ? 300 : 4));
      if (random.nextInt(8) == 0) {
        judge(judged + random.nextInt(commits.size() - judged + 1) / random.nextInt(1, 6));
      }
      int id = random.nextInt(OBJECTS);
      int tid = random.nextInt(judged, commits.size() + 1);
      if (random.nextBoolean()) {
        own[id] = dates.sums().toward(row(id), tid, random.nextInt(1, 40), own[id]);
      }
      own[id] = dates.sums().toward(row(id), tid, Long.MAX_VALUE, own[id]);

      assertThat(own[id].referrers).isEqualTo(flippedAfter(id, tid));
      assertThat(Math.max(own[id].earlierUse(), judged)).isEqualTo(lastUnjudgedUse(id, tid));
    }
  }

  @Test
  void aBacklogCostsAFewReadsForEachChangeHoweverManyBatchesItTakes() {
    commit(20_000);

    for (int end = 200; end < commits.size(); end += 200) {
      for (int id = 0; id < OBJECTS; id++) {
        dates.sums().toward(row(id), end, Long.MAX_VALUE, null);
      }
      judge(end);
    }

    assertThat(stored.gets).isBetween(20_000L, 60_000L);
  }

  @Test
  void aLongSumOutlastsMoreNewChangesThanOneStepTakes() {
    commit(20_000);
    dates.sums().toward(row(0), 1, Long.MAX_VALUE, null);
    commit(2_000);

    LaterChanges sum = dates.sums().toward(row(0), 1, 16, null);

    assertThat(sum.after()).isOne();
    assertThat(sum.referrers).isEqualTo(flippedAfter(0, 1));
  }

  private void commit(int count) {
    for (int i = 0; i < count; i++) {
      Flip flip = new Flip(random.nextInt(OBJECTS), random.nextInt(50));
      commits.add(flip);
      long tid = commits.size();
      long previous = used[flip.id()] > judged ? used[flip.id()] : 0;
      var diff = new ReferenceDiff(new long[] {flip.referrer()}, new long[0]);
      dates.add(new Dates.Change(tid, flip.id(), previous, false, ReferenceDiff.NONE, diff));
      dates.finish(tid);
      used[flip.id()] = tid;
    }
  }

  private void judge(int through) {
    dates.forEachPage(judged, through, dates::remove);
    judged = through;
  }

  private Row row(int id) {
    return Row.empty(id).usedAt(used[id], 0);
  }

  private IdSet flippedAfter(int id, int tid) {
    IdSet flipped = new IdSet();
    for (Flip flip : commits.subList(tid, commits.size())) {
      if (flip.id() == id && !flipped.add(flip.referrer())) {
        flipped.remove(flip.referrer());
      }
    }
    return flipped;
  }

  private long lastUnjudgedUse(int id, int through) {
    int tid = through;
    while (tid > judged && commits.get(tid - 1).id() != id) {
      tid--;
    }
    return tid;
  }
}
