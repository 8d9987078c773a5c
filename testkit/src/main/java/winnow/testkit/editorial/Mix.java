package winnow.testkit.editorial;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** What editors do, as lots to draw from. */
public final class Mix {
  public static final Mix EVERYDAY =
      new Mix(
          Map.of(
              Action.EDIT,
              56,
              Action.CREATE,
              14,
              Action.MOVE,
              8,
              Action.DETACH,
              10,
              Action.CUT,
              4,
              Action.UNDO,
              2));

  /** A quarter of the commits re-link orphans at the end of their window. */
  public static final Mix RACING =
      new Mix(
          Map.of(
              Action.EDIT,
              12,
              Action.CREATE,
              30,
              Action.MOVE,
              3,
              Action.DETACH,
              5,
              Action.RACE,
              25));

  private final List<Action> lots = new ArrayList<>();

  /** Each action's share of all commits, in percent. Second commits make up the rest. */
  private Mix(Map<Action, Integer> shares) {
    new EnumMap<>(shares)
        .forEach((action, share) -> lots.addAll(Collections.nCopies(share, action)));
  }

  Action draw(RandomGenerator random) {
    return lots.get(random.nextInt(lots.size()));
  }
}
