package winnow.testkit.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;

/** Tells one story twice: as a sound database would, and with a violation planted. */
final class Lies {
  private Lies() {}

  /**
   * These stories stop short of a last look, so the sound one is judged without the promises of
   * one.
   */
  static void catches(Promise promise, Function<Boolean, Story> story) {
    List<Promise> needAnEnd =
        List.of(
            Promise.NOTHING_SKIPPED,
            Promise.COUNTED_ONCE,
            Promise.AUDITS_CLEAN,
            Promise.SPACE_RETURNED);
    assertThat(story.apply(false).check().broken()).isSubsetOf(needAnEnd).doesNotContain(promise);
    assertThat(story.apply(true).check().broken()).contains(promise);
  }
}
