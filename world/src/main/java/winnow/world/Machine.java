package winnow.world;

import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A computer with a disk and a wall clock, which outlive the programs that run on it. */
public final class Machine {
  private static final long WALL_CLOCK_START_MICROS = 1_700_000_000_000_000L;

  private final String address;
  private final Scheduler scheduler;
  private final Wires wires;
  private final Map<Class<?>, Record> tunings;
  private final SplittableRandom random;
  private final MemoryDisk disk;
  private @Nullable Program program;
  private long clockErrorMicros;
  private long slowestOffloadMicros = 2_000;
  private long timersLateMs;
  private double clockSpeed = 1;
  private long speedSetAt;
  private long gainedBeforeNanos;
  private int lanes = 2;
  private long heapBytes = Long.MAX_VALUE;
  private boolean preempts;

  Machine(
      String address,
      Scheduler scheduler,
      Wires wires,
      Map<Class<?>, Record> tunings,
      SplittableRandom random) {
    this.tunings = tunings;
    this.address = address;
    this.scheduler = scheduler;
    this.wires = wires;
    this.random = random;
    disk = new MemoryDisk(random.split(), this::crash);
  }

  public String address() {
    return address;
  }

  public MemoryDisk disk() {
    return disk;
  }

  public boolean isUp() {
    return program != null;
  }

  /** Whether it is up and not paused. */
  public boolean isRunning() {
    return program != null && !program.isPaused();
  }

  /** Cuts the power: the program ends, and only a seeded share of its unsynced writes stay. */
  public void crash() {
    kill();
    disk.losePower();
  }

  /** Ends the program. Its unsynced writes can still be read, and still be lost in a crash. */
  public void kill() {
    if (program != null) {
      program.end();
      program = null;
    }
    disk.closeAll();
  }

  /** Freezes the program. Its clocks go on, and messages to it queue up. */
  public void pause() {
    if (program != null) {
      program.setPaused(true);
    }
  }

  public void resume() {
    if (program != null) {
      program.setPaused(false);
    }
  }

  /** Moves the wall clock, either way. */
  public void jumpClock(long millis) {
    clockErrorMicros += millis * 1_000;
  }

  /** Makes the monotonic clock, and so the timers, run so many times as fast as true time. */
  public void setClockSpeed(double speed) {
    gainedBeforeNanos = gainedNanos();
    speedSetAt = scheduler.now();
    clockSpeed = speed;
  }

  long gainedNanos() {
    return gainedBeforeNanos + (long) ((scheduler.now() - speedSetAt) * (clockSpeed - 1));
  }

  /** The true time that passes while the monotonic clock counts this much. */
  long trueNanos(long nanos) {
    return clockSpeed == 1 ? nanos : (long) Math.ceil(nanos / clockSpeed);
  }

  /** Offloaded work takes a random time, up to this long. */
  public void setSlowestOffload(long millis) {
    slowestOffloadMicros = millis * 1_000;
  }

  /** Every timer rings so much later, as on a crowded machine. That slows all paced work. */
  public void setTimersLate(long millis) {
    timersLateMs = millis;
  }

  /** Before the first start: lets other tasks run between the disk accesses of offloaded work. */
  public void preemptOffloadedWork() {
    preempts = true;
  }

  public void setLanes(int lanes) {
    this.lanes = lanes;
  }

  /** What programs are told, and size their buffers by. */
  public void setHeapBytes(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  Program boot() {
    if (program == null) {
      program = new Program(this, scheduler, wires, random.split());
    }
    return program;
  }

  @Nullable Program program() {
    return program;
  }

  Record tuning(Record standard) {
    return tunings.getOrDefault(standard.getClass(), standard);
  }

  long timersLateMs() {
    return timersLateMs;
  }

  boolean preempts() {
    return preempts;
  }

  public long heapBytes() {
    return heapBytes;
  }

  int lanes() {
    return lanes;
  }

  long wallMicros() {
    return WALL_CLOCK_START_MICROS + scheduler.now() / Scheduler.MICRO + clockErrorMicros;
  }

  /** Half of the time that one piece of offloaded work takes. */
  long offloadNanos() {
    return random.nextLong(1 + slowestOffloadMicros / 2) * Scheduler.MICRO;
  }
}
