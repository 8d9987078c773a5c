package winnow.testkit.chaos.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.server.local.LocalCluster;

/** What a local cluster is set up on, for the faults that need more than its processes. */
public record Rig(
    @Nullable Namespaces network,
    @Nullable Volume volume,
    @Nullable Clocks clocks,
    boolean strace) {
  public static final Rig NONE = new Rig(null, null, null, false);

  public boolean allows(Fault fault) {
    return switch (fault) {
      case ISOLATE_LEADER,
          ISOLATE_ONE_OF_EACH,
          SPLIT,
          MUTE_LEADER,
          DEAFEN_LEADER,
          ONE_WAY_CUTS,
          DROP_LEADERS_LARGE_PACKETS,
          THIN_LEADERS_LINK ->
          network != null;
      case POWER_LOSS, KILL_ALL_THEN_POWER_LOSS, FILL_DISK, EXHAUST_DISK -> volume != null;
      case JUMP_CLOCKS -> clocks != null;
      case FAIL_READS, FAIL_READS_AT_START, FAIL_READS_AND_REPLACE_STORES, SLOW_LEDGER_DISK ->
          strace;
      default -> true;
    };
  }

  /** Puts the new nodes of these options on the rig. */
  public LocalCluster.Options place(LocalCluster.Options options) {
    return (network == null ? options : options.hosts(network::address)).wrappers(this::wrapper);
  }

  private List<String> wrapper(String node) {
    List<String> words = new ArrayList<>();
    if (network != null) {
      words.addAll(network.wrapper(node));
    }
    if (clocks != null) {
      clocks.set(node, Duration.ZERO);
      words.addAll(clocks.wrapper(node));
    }
    return words;
  }
}
