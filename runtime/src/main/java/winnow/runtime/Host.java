package winnow.runtime;

/** All that a node gets from the outside world: real on a server, seeded in the simulator. */
public interface Host {
  /** How many loops are worth running side by side for partitions or client requests. */
  int lanes();

  Heap heap();

  /** The part of the machine's processor time that was lately in use, by any process: 0 to 1. */
  double machineLoad();

  /** Starts a loop. Code that uses it must itself start with {@link Loop#execute} or spawn. */
  Loop newLoop(String name);

  /**
   * The same for a loop that calls only a few peers, and often. It has connections of its own to
   * them, on its own thread, so a call and its answer wake no other.
   */
  default Loop newCallingLoop(String name) {
    return newLoop(name);
  }

  /** The network as seen from a loop, whose tasks deliver the replies and run the handlers. */
  Network network(Loop loop);

  /** Whom this node's requests are for, and which it accepts. */
  Addressing addressing();

  Disk disk();

  Counters counters();

  /**
   * A module's tuning values. A server runs with the standard ones, and the simulator answers with
   * a record of the same class that its seed drew.
   */
  default <T extends Record> T tuning(T standard) {
    return standard;
  }
}
