package winnow.consensus.restart;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartRuleTest {
  private static final long FIRST_SEED = Long.getLong("seed", 0);
  private static final long SEEDS = Long.getLong("seeds", 150);

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void noHistoryLosesACommitOrStaysStuck(int size) {
    assertThat(failures(size, true, false)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void withoutTheRuleCommitsAreLost(int size) {
    assertThat(failures(size, false, false)).anyMatch(failure -> failure.contains("is lost"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void norDoesOneInWhichTheMembersChange(int founders) {
    assertThat(failures(founders, true, true)).isEmpty();
  }

  @Test
  void aShutMemberJoinsTwoProvenOnesThatCannotReachEachOther() {
    History history = new History(1, 3, true);
    history.boot();
    history.recover();

    history.world.wires().partition(List.of("m0"), List.of("m1"));
    history.restart("m2", history.run("m2").disk());

    assertThat(history.world.runUntil(history.run("m2")::proven, 30_000)).isTrue();
    history.awaitCommit();
  }

  private static List<String> failures(int size, boolean withRule, boolean changes) {
    long seeds = changes ? Math.ceilDiv(SEEDS, 2) : SEEDS;
    List<String> failures =
        LongStream.range(FIRST_SEED, FIRST_SEED + seeds)
            .parallel()
            .mapToObj(seed -> failure(seed, new History(seed, size, withRule), changes))
            .flatMap(Optional::stream)
            .toList();
    System.out.printf(
        "%d members, %s the rule: %d of %d histories fail%n",
        size, withRule ? "with" : "without", failures.size(), seeds);
    return failures;
  }

  private static Optional<String> failure(long seed, History history, boolean changes) {
    try {
      (changes ? history.changingMembers() : history).play();
      return Optional.empty();
    } catch (AssertionError e) {
      return Optional.of(
          "%s%nreplay: mvn -pl consensus -am test -Dtest=RestartRuleTest -Dseed=%d -Dseeds=1"
              .formatted(e.getMessage(), seed));
    }
  }
}
