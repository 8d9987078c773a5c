package winnow.model.message;

import java.util.List;
import winnow.model.IdSet;

/** What release 0.2.0 logged about detached sets in use. It is only decoded, and then ignored. */
public final class InUseCalls {
  private InUseCalls() {}

  public record Sighting(long used, List<Cut> cuts, IdSet lowest, long objects) {}

  public record Cut(long id, long commit, boolean byAMove) {}

  public record Age(long id, long sinceMs) {}

  public record Seen(Sighting last, List<Age> ages, long lastMs) {}
}
