package winnow.collector.analyser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static winnow.collector.analyser.Use.Kind.CREATED;
import static winnow.collector.analyser.Use.Kind.CREATED_ADRIFT;
import static winnow.collector.analyser.Use.Kind.REFERRED;
import static winnow.collector.analyser.Use.Kind.WRITTEN;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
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

  private static List<Use> analyse(Write... writes) {
    List<Use> uses = new ArrayList<>();
    Commit commit = new Commit(new RequestKey(0, 0, 0), List.of(writes));
    Analyser.split(commit, 1, (_, share) -> uses.addAll(((Share.Uses) share).uses()));
    return uses;
  }

  private static Write create(long id, long... refs) {
    return Write.creating(id, refs, new byte[0]);
  }

  private static Write replace(long id, long[] before, long... refs) {
    return Write.replacing(id, before, refs, new byte[0]);
  }
}
