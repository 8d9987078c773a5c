package winnow.world;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * Machines, their network and their disks, run on the caller's thread in virtual time. The same
 * seed and the same calls give the same run. Whatever a task throws comes out of the method that
 * was running the world.
 */
public final class World {
  private static final long DEFAULT_PATIENCE_MS = 600_000;

  private final SplittableRandom random;
  private final Scheduler scheduler;
  private final Wires wires;
  private final Map<String, Machine> machines = new HashMap<>();
  private final Map<Class<?>, Record> tunings = new HashMap<>();

  public World(long seed) {
    random = new SplittableRandom(seed);
    scheduler = new Scheduler(random.split());
    wires = new Wires(scheduler, random.split(), machines::get);
  }

  /** The program running at this address. After a crash it is a new one, on the same disk. */
  public Host host(String address) {
    return machine(address).boot();
  }

  /** The machine at this address, for faults. */
  public Machine machine(String address) {
    return machines.computeIfAbsent(
        address, _ -> new Machine(address, scheduler, wires, tunings, random.split()));
  }

  /** Before any program starts: every {@link Host#tuning} of this class gives these values. */
  public void tune(Record values) {
    tunings.put(values.getClass(), values);
  }

  public Wires wires() {
    return wires;
  }

  public RandomGenerator random() {
    return random;
  }

  /** True time since the world began, which no machine's clock shows. */
  public long nanos() {
    return scheduler.now();
  }

  public long millis() {
    return nanos() / Scheduler.MILLI;
  }

  /** Runs a task after a delay, outside every machine. */
  public void after(long millis, Runnable task) {
    scheduler.after(millis * Scheduler.MILLI, task);
  }

  public void runFor(long millis) {
    scheduler.run(() -> false, millis * Scheduler.MILLI);
  }

  /** Runs until the condition holds, and returns false if the time ran out first. */
  public boolean runUntil(BooleanSupplier condition, long limitMillis) {
    return scheduler.run(condition, limitMillis * Scheduler.MILLI);
  }

  /** Runs until the condition holds, and fails if that takes ten minutes. */
  public void runUntil(BooleanSupplier condition) {
    if (!runUntil(condition, DEFAULT_PATIENCE_MS)) {
      throw new AssertionError("still waiting after " + DEFAULT_PATIENCE_MS + " virtual ms");
    }
  }

  /** Runs a fiber to its end, and returns its result or throws its failure. */
  public <T> T call(Loop loop, Supplier<T> body) {
    Promise<T> result = loop.fork(body);
    runUntil(result::isDone);
    return result.await();
  }

  /** Like {@link #call}, for a fiber with no result. */
  public void run(Loop loop, Runnable body) {
    call(
        loop,
        () -> {
          body.run();
          return true;
        });
  }

  /** How many tasks have run. */
  public long steps() {
    return scheduler.steps();
  }

  /** A hash of when each task ran and of every message's bytes. Equal runs have equal ones. */
  public long fingerprint() {
    return 31 * scheduler.fingerprint() + wires.fingerprint();
  }
}
