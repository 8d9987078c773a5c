package winnow.runtime;

/** All that a node gets from the outside world: real on a server, seeded in the simulator. */
public interface Host {
  /** How many loops are worth running side by side for partitions or client requests. */
  int lanes();

  long heapBytes();

  /** The bound for a buffer that is {@code usualBytes} with a gibibyte of heap or more. */
  default long bufferBytes(long usualBytes) {
    return (usualBytes * Math.min(heapBytes(), 1L << 30)) >> 30;
  }

  /** Starts a loop. Code that uses it must itself start with {@link Loop#execute} or spawn. */
  Loop newLoop(String name);

  /** The network as seen from a loop, whose tasks deliver the replies and run the handlers. */
  Network network(Loop loop);

  Disk disk();

  Counters counters();
}
