package winnow.simulator.fault;

/** What can go wrong in a run, and what an operator can do to it. */
public enum Fault {
  CRASH,
  KILL,
  CRASH_INSIDE_DISK_WORK,
  DISK_ERROR,
  POWER_CUT_EVERYWHERE,
  ALL_COLLECTORS_DOWN,
  FREEZE,
  CLOCK_JUMP,
  SLOW_DISK,
  FULL_DISK,
  ELECTION,
  SLOW_QUORUM,
  SPLIT,
  ONE_WAY_SPLIT,
  STORM,
  SLOW_NODE,
  SLOW_MESSAGES,
  STALLED_STEPS,
  WIPE,
  ROLL_BACK,
  DAMAGE,
  HOLD,
  PAUSE,
  NEW_GRACE,
  AUDIT,
  NEW_NODE,
  DRAIN,
  DEAD_NODE
}
