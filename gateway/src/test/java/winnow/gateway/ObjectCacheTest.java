package winnow.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.ledger.CommitCalls;
import winnow.ledger.News;
import winnow.ledger.state.LedgerState;
import winnow.model.IdSet;
import winnow.model.Position;
import winnow.model.message.LedgerCalls.Newest;
import winnow.model.message.StoreCalls.State;
import winnow.model.message.StoreCalls.Stored;

class ObjectCacheTest {
  private static final long TERM = 9;
  private static final long[] NONE = {};

  private final ObjectCache cache = new ObjectCache(100_000, 1_000, new LongAdder());

  ObjectCacheTest() {
    hear(10, News.GAP);
  }

  @Test
  void aStoresAnswerThatTheNewsHaveOvertakenIsNotKept() {
    cache.expect(new long[] {1, 2, 3});
    var commit = new News.Written(15, NONE, new long[] {1}, List.of());
    hear(20, new News(true, 10, List.of(commit), List.of(IdSet.of(2))));
    cache.expect(new long[] {2});

    assertThat(LongStream.of(1, 2, 3).filter(id -> cache.note(object(id, 1), at(12))))
        .containsExactly(3L);
  }

  @Test
  void neitherReadsNorNewsTakeItPastItsSize() {
    long[] ids = LongStream.range(0, 250).toArray();
    cache.expect(ids);
    var contents =
        LongStream.of(ids).mapToObj(id -> new News.Content(id, NONE, new byte[1_000])).toList();
    hear(20, new News(true, 10, List.of(new News.Written(15, NONE, NONE, contents)), List.of()));
    assertThat(cache.bytes()).isLessThanOrEqualTo(100_000);

    for (long id = 1_000; id < 2_000; id++) {
      cache.expect(new long[] {id});
      cache.note(object(id, 1_000), at(20));
    }
    assertThat(cache.bytes()).isBetween(45_000L, 100_000L);
  }

  @Test
  void aBodyThatNoReadConfirmsIsDroppedThoughTheNewsGoOn() {
    cache.expect(new long[] {1});
    cache.note(object(1, 1), at(10));
    for (long tid = 11; tid <= 12; tid++) {
      hear(tid, new News(true, 10, List.of(), List.of()));
      assertThat(cache.sighting(1, at(tid))).isNotNull();
      cache.age();
    }

    assertThat(cache.bytes()).isZero();
  }

  @Test
  void anIdIsKnownToBeUnusedOnlyIfItWasGivenOutSinceTheLastGap() {
    var commit = new News.Written(15, new long[] {501}, NONE, List.of());
    hear(20, new News(true, 10, List.of(commit), List.of()));

    assertThat(
            LongStream.of(499, 500, 501).filter(id -> cache.sightingOrAbsence(id, at(20)) != null))
        .containsExactly(500L);
    assertThat(cache.sightingOrAbsence(500, at(21))).isNull();
  }

  @Test
  void newsThatDoNotJoinOnAreNotTaken() {
    cache.expect(new long[] {1});
    cache.note(object(1, 1), at(10));

    hear(20, new News(true, 15, List.of(), List.of()));

    assertThat(cache.sighting(1, at(11))).isNull();
  }

  private void hear(long end, News news) {
    var newest = new Newest(end, end, 0, 500, 0, 0, false, 0, TERM, 500);
    var changes = new CommitCalls.Changes(newest, NONE, end, new LedgerState.Import(0, 0, false));
    cache.hear(cache.position(), changes, news);
  }

  private static Position at(long tid) {
    return new Position(tid, TERM);
  }

  private static Stored object(long id, int bytes) {
    return new Stored(id, State.PRESENT, 5, NONE, new byte[bytes]);
  }
}
