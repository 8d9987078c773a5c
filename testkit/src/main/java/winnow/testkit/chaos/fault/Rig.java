package winnow.testkit.chaos.fault;

import org.jspecify.annotations.Nullable;

/** What a local cluster was set up on, for the faults that need more than its processes. */
public record Rig(@Nullable Namespaces network, @Nullable Volume volume) {
  public static final Rig NONE = new Rig(null, null);

  public boolean allows(Fault fault) {
    return switch (fault) {
      case ISOLATE_LEADER, ISOLATE_ONE_OF_EACH, SPLIT, MUTE_LEADER, DEAFEN_LEADER, ONE_WAY_CUTS ->
          network != null;
      case POWER_LOSS, FILL_DISK, EXHAUST_DISK -> volume != null;
      default -> true;
    };
  }
}
