package winnow.collector.safety;

import java.util.Optional;
import winnow.model.IdSet;

/**
 * A set may be reclaimed only if the root is not in it, every referrer of a member is a member or
 * already reclaimed, and no member was used after the horizon.
 *
 * <p>Then the set's incoming references were the same from the horizon to the seal, so nothing in
 * it was reachable inside the window, and no survivor will refer to a reclaimed object.
 */
public final class SafetyRule {
  private SafetyRule() {}

  /** Why the members may not be reclaimed, or nothing if they may. */
  public static Optional<String> breach(Evidence evidence) {
    return (evidence.holdsRoot() ? Optional.of("the root is a member") : Optional.<String>empty())
        .or(() -> named("outsiders refer to members", evidence.outsiders()))
        .or(() -> named("spared objects refer to members", evidence.reached()))
        .or(() -> named("members were used after the horizon", evidence.used()))
        .or(() -> named("members are reclaimed already", evidence.reclaimed()));
  }

  private static Optional<String> named(String breach, IdSet culprits) {
    return culprits.isEmpty() ? Optional.empty() : Optional.of(breach + ": " + culprits);
  }
}
