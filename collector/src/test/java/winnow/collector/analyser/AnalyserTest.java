package winnow.collector.analyser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static winnow.collector.analyser.Use.Kind.CREATED;
import static winnow.collector.analyser.Use.Kind.CREATED_ADRIFT;
import static winnow.collector.analyser.Use.Kind.REFERRED;
import static winnow.collector.analyser.Use.Kind.WRITTEN;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.model.Ids;
import winnow.model.codec.Codec;
import winnow.model.codec.Encoder;
import winnow.model.log.Commit;
import winnow.model.log.RequestKey;
import winnow.model.log.Write;

class AnalyserTest {
  private static final long[] NONE = {};

  @Test
  void eachObjectGetsOneUseWithAllThatTheCommitDidToIt() {
    List<Use> uses =
        analyse(create(30, 10, 9), replace(20, new long[] {9}, 30), replace(10, NONE, 9));

    assertThat(uses)
        .extracting(Use::id, Use::kind, Use::via, Use::viaIsNewborn)
        .containsExactly(
            tuple(9L, REFERRED, 10L, false),
            tuple(10L, WRITTEN, 30L, true),
            tuple(20L, WRITTEN, 20L, false),
            tuple(30L, CREATED, 20L, false));
    assertThat(uses.getFirst().referrers().added()).containsExactly(10, 30);
    assertThat(uses.getFirst().referrers().dropped()).containsExactly(20);
  }

  @Test
  void onlyTheTopsOfUnlinkedTreesAndCyclesAreAdrift() {
    List<Use> uses = analyse(create(1), create(2, 1), create(3, 4), create(4, 3));

    assertThat(uses)
        .extracting(Use::kind)
        .containsExactly(CREATED, CREATED_ADRIFT, CREATED_ADRIFT, CREATED);
  }

  @Test
  void anObjectThatOnlyGainsOrLosesOneReferrerKeepsAllThatIsKnownOfIt() {
    long far = Long.MAX_VALUE;
    List<Use> uses =
        analyse(create(50, 1, 4), replace(far - 1, new long[] {2, 5}, 3, 50, far), create(6));

    assertThat(uses)
        .filteredOn(use -> use.kind() == REFERRED)
        .extracting(
            Use::id,
            use -> use.referrers().added(),
            use -> use.referrers().dropped(),
            Use::via,
            Use::viaIsNewborn)
        .containsExactly(
            tuple(1L, new long[] {50}, NONE, 50L, true),
            tuple(2L, NONE, new long[] {far - 1}, 2L, false),
            tuple(3L, new long[] {far - 1}, NONE, far - 1, false),
            tuple(4L, new long[] {50}, NONE, 50L, true),
            tuple(5L, NONE, new long[] {far - 1}, 5L, false),
            tuple(far, new long[] {far - 1}, NONE, far - 1, false));
  }

  /** The ledger's memory for a commit is reckoned at 8 bytes a reference. */
  @Test
  void theSharesOfACommitTakeLessThanTheReferencesThatItChanges() {
    int width = 50_000;
    List<Write> writes = new ArrayList<>();
    for (int folder = 0; folder < 4; folder++) {
      long first = Ids.FIRST + 250L * folder;
      writes.add(
          replace(
              1_000_000_000L + folder,
              LongStream.range(0, width).map(i -> first + 2_000 * i).toArray(),
              LongStream.range(0, width).map(i -> first + 2_000 * i + 1_000).toArray()));
    }
    Commit commit = new Commit(new RequestKey(0, 0, 0), writes);
    Encoder shares = new Encoder();

    Analyser.split(commit, 16, (_, share) -> Codec.of(Share.class).write(shares, share));

    assertThat((long) shares.size()).isLessThan(commit.bytes());
  }

  private static List<Use> analyse(Write... writes) {
    List<Use> uses = new ArrayList<>();
    Commit commit = new Commit(new RequestKey(0, 0, 0), List.of(writes));
    Analyser.split(commit, 1, (_, share) -> ((Share.Uses) share).uses().forEach(uses::add));
    return uses;
  }

  private static Write create(long id, long... refs) {
    return Write.creating(id, refs, new byte[0]);
  }

  private static Write replace(long id, long[] before, long... refs) {
    return Write.replacing(id, before, refs, new byte[0]);
  }
}
