package winnow.collector.safety;

import java.util.Optional;
import winnow.model.IdSet;
import winnow.model.Ids;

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
  public static Optional<String> breach(IdSet members, Evidence evidence) {

    return named("the root is a member", members.and(IdSet.of(Ids.ROOT)))
        .or(() -> named("outsiders refer to members", evidence.outsiders(members)))
        .or(() -> named("the log holds other members in partitions", evidence.miscounted()))
        .or(
            () ->
                named("spared objects refer to members", members.and(evidence.referentsOfSpared())))
        .or(() -> named("members were used after the horizon", members.and(evidence.used())))
        .or(() -> named("members are reclaimed already", members.and(evidence.reclaimed())));
  }

  private static Optional<String> named(String breach, IdSet culprits) {
    return culprits.isEmpty() ? Optional.empty() : Optional.of(breach + ": " + culprits);
  }
}
