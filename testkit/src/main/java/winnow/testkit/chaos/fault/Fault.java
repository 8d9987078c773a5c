package winnow.testkit.chaos.fault;

import com.google.common.base.Ascii;
import java.util.List;
import winnow.model.Role;

/**
 * Each fault strikes a healthy cluster, and takes back what it can. None leaves the failure model:
 * one ledger disk is bad at a time, and since damage can lie unnoticed, only the first node of a
 * role ever suffers it.
 */
public enum Fault {
  KILL_LEADER,
  KILL_ONE_OF_EACH,
  KILL_GATEWAY,
  KILL_RELAY,
  KILL_COLLECTORS,
  KILL_ALL,
  PAUSE_LEADER,
  PAUSE_ONE_OF_EACH,
  PAUSE_GATEWAY,
  ISOLATE_LEADER,
  ISOLATE_ONE_OF_EACH,
  SPLIT,
  MUTE_LEADER,
  DEAFEN_LEADER,
  ONE_WAY_CUTS,
  DROP_LEADERS_LARGE_PACKETS,
  THIN_LEADERS_LINK,
  STARVE_LEADER,
  SLOW_LEDGER_DISK,
  WIPE_ONE_OF_EACH,
  WIPE_COLLECTORS,
  ROLL_BACK_ONE_OF_EACH,
  KILL_ALL_ONE_ROLLED_BACK,
  DAMAGE_SEGMENT,
  LOSE_SEGMENTS,
  DAMAGE_THEN_REPLACE_STORES,
  FAIL_READS,
  FAIL_READS_AT_START,
  FAIL_READS_AND_REPLACE_STORES,
  DAMAGE_TABLE,
  DAMAGE_WAL,
  DAMAGE_RAFT_LOG,
  ROLLING_RESTART,
  REPLACE_LEDGER_MEMBER,
  REPLACE_STORE,
  REPLACE_COLLECTOR,
  REBUILD_INDEX,
  POWER_LOSS,
  KILL_ALL_THEN_POWER_LOSS,
  FILL_DISK,
  EXHAUST_DISK,
  JUMP_CLOCKS,
  RESTART_IN_BARE_MAJORITY,
  /** The cluster gets three racks and six stores for it. */
  LOSE_ZONE,
  RESIZE_LEDGER,
  LOSE_FOR_GOOD;

  /** Such a fault takes minutes, and is dealt only when asked for by name. */
  public boolean isLong() {
    return compareTo(LOSE_ZONE) >= 0;
  }

  /** Such a fault cannot strike amid another rebalance. */
  boolean changesNodes() {
    return this == REPLACE_STORE || this == REPLACE_COLLECTOR || isLong();
  }

  @Override
  public String toString() {
    return Ascii.toLowerCase(name()).replace('_', '-');
  }

  void strike(Stage stage) {
    var harm = new Harm(stage);
    switch (this) {
      case KILL_LEADER -> harm.kill(List.of(stage.leader()));
      case KILL_ONE_OF_EACH -> harm.kill(stage.oneOfEach());
      case KILL_GATEWAY -> harm.kill(List.of(stage.any(Role.GATEWAY)));
      case KILL_RELAY -> harm.kill(List.of(stage.any(Role.RELAY)));
      case KILL_COLLECTORS -> harm.kill(stage.all(Role.COLLECTOR));
      case KILL_ALL -> harm.kill(stage.all());
      case PAUSE_LEADER -> harm.pause(List.of(stage.leader()));
      case PAUSE_ONE_OF_EACH -> harm.pause(stage.oneOfEach());
      case PAUSE_GATEWAY -> harm.pause(List.of(stage.any(Role.GATEWAY)));
      case ISOLATE_LEADER -> harm.cut(List.of(stage.leader()), true, true);
      case ISOLATE_ONE_OF_EACH -> harm.cut(stage.oneOfEach(), true, true);
      case SPLIT ->
          harm.cut(
              List.of(
                  stage.leader(),
                  stage.any(Role.GATEWAY),
                  stage.any(Role.STORE),
                  stage.any(Role.COLLECTOR)),
              true,
              true);
      case MUTE_LEADER -> harm.cut(List.of(stage.leader()), true, false);
      case DEAFEN_LEADER -> harm.cut(List.of(stage.leader()), false, true);
      case ONE_WAY_CUTS -> harm.cutAtRandom();
      case DROP_LEADERS_LARGE_PACKETS -> harm.narrow(stage.leader(), Namespaces.SMALL_PACKETS);
      case THIN_LEADERS_LINK -> harm.narrow(stage.leader(), Namespaces.THIN);
      case STARVE_LEADER -> harm.starve(stage.leader());
      case SLOW_LEDGER_DISK -> harm.slowDisk(stage.oneOfEach().getFirst());
      case WIPE_ONE_OF_EACH -> harm.wipe(stage.oneOfEach());
      case WIPE_COLLECTORS -> harm.wipe(stage.all(Role.COLLECTOR));
      case ROLL_BACK_ONE_OF_EACH -> harm.rollBack(stage.oneOfEach(), List.of());
      case KILL_ALL_ONE_ROLLED_BACK -> harm.rollBack(stage.oneOfEach(), stage.all());
      case DAMAGE_SEGMENT -> harm.damage(".*\\.seg", Role.STORE);
      case LOSE_SEGMENTS -> harm.loseSegments();
      case DAMAGE_THEN_REPLACE_STORES -> harm.damageThenReplaceStores();
      case FAIL_READS -> harm.failReads();
      case FAIL_READS_AT_START -> harm.failReadsAtStart();
      case FAIL_READS_AND_REPLACE_STORES -> harm.failReadsAndReplaceStores();
      case DAMAGE_TABLE -> harm.damage(".*\\.sst", Role.STORE, Role.COLLECTOR, Role.LEDGER);
      case DAMAGE_WAL -> harm.damage("[0-9]+\\.log", Role.STORE, Role.COLLECTOR, Role.LEDGER);
      case DAMAGE_RAFT_LOG -> harm.damage("log_.*", Role.LEDGER);
      case ROLLING_RESTART -> harm.restartInTurn();
      case REPLACE_LEDGER_MEMBER -> harm.wipe(List.of(stage.leader()));
      case REPLACE_STORE -> harm.replace(Role.STORE);
      case REPLACE_COLLECTOR -> harm.replace(Role.COLLECTOR);
      case REBUILD_INDEX -> stage.rebuildIndex();
      case POWER_LOSS -> harm.losePower();
      case KILL_ALL_THEN_POWER_LOSS -> harm.killThenLosePower();
      case FILL_DISK -> harm.fillDisk(Volume::fill);
      case EXHAUST_DISK -> harm.fillDisk(Volume::exhaust);
      case JUMP_CLOCKS -> harm.jumpClocks();
      case RESTART_IN_BARE_MAJORITY -> new LedgerHarm(stage).restartInBareMajority();
      case RESIZE_LEDGER -> new LedgerHarm(stage).resize();
      case LOSE_ZONE -> harm.loseZone();
      case LOSE_FOR_GOOD -> harm.loseForGood();
    }
  }
}
