package winnow.world;

import java.util.ArrayDeque;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/** A loop whose tasks run in order, in turns that the scheduler hands out. */
final class SeededLoop implements Loop {
  private final Program program;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private boolean offered;
  private boolean blocked;

  SeededLoop(Program program, Scheduler scheduler, RandomGenerator random) {
    this.program = program;
    this.scheduler = scheduler;
    this.random = random;
  }

  @Override
  public long nanos() {
    return program.nanos();
  }

  @Override
  public long wallMicros() {
    return program.machine().wallMicros();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    if (program.isAlive()) {
      tasks.add(task);
      askForTurn();
    }
  }

  @Override
  public Timer after(long millis, Runnable task) {
    Alarm alarm = new Alarm(task);
    long dueMs = Math.min(millis, Long.MAX_VALUE / 4 / Scheduler.MILLI);
    Machine machine = program.machine();
    scheduler.after(
        machine.trueNanos((dueMs + machine.timersLateMs()) * Scheduler.MILLI), alarm::ring);
    return alarm;
  }

  /** The work starts some time after this call, and its news comes some time after its end. */
  @Override
  public <T> Promise<T> offload(Supplier<T> work) {
    Promise<T> result = new Promise<>();
    Runnable job =
        () -> {
          try {
            T value = program.machine().disk().runOffloaded(work, this::stall);
            afterOffloadDelay(() -> result.complete(value));
          } catch (RuntimeException e) {
            afterOffloadDelay(() -> result.fail(e));
          }
        };
    afterOffloadDelay(program.machine().preempts() ? () -> spawn(job) : job);
    return result;
  }

  void askForTurn() {
    if (!offered && !tasks.isEmpty()) {
      offered = true;
      scheduler.offer(this);
    }
  }

  void takeTurn() {
    offered = false;
    if (program.isAlive() && !program.isPaused() && !blocked) {
      try {
        tasks.remove().run();
      } catch (MemoryDisk.PowerCut _) {
        // The machine has crashed under this task.
      } catch (RuntimeException e) {
        if (!(e instanceof MemoryDisk.Failure || e.getCause() instanceof MemoryDisk.Failure)) {
          throw e;
        }
        program.machine().kill();
      }
      waitForTheDisk();
    }
  }

  /** The loop stands still for as long as its last task's misses take. */
  private void waitForTheDisk() {
    long nanos = missNanos();
    if (nanos == 0) {
      askForTurn();
      return;
    }
    blocked = true;
    scheduler.after(
        nanos,
        () -> {
          blocked = false;
          askForTurn();
        });
  }

  private long missNanos() {
    return program.machine().disk().cache().takeOwedNanos();
  }

  /**
   * Stands for the operating system taking the processor from an offloaded thread. One that holds
   * the disk's monitor goes on, since waiting for that would stop the only thread.
   */
  private void stall() {
    Machine machine = program.machine();
    if (machine.preempts() && random.nextInt(4) == 0 && !Thread.holdsLock(machine.disk())) {
      Promise<Boolean> resumed = new Promise<>();
      afterOffloadDelay(() -> resumed.complete(true));
      resumed.await();
    }
  }

  private void afterOffloadDelay(Runnable task) {
    scheduler.after(program.machine().offloadNanos() + missNanos(), () -> execute(task));
  }

  /** It can be cancelled until it runs, even when it is already among the waiting tasks. */
  private final class Alarm implements Timer {
    private @Nullable Runnable task;

    Alarm(Runnable task) {
      this.task = task;
    }

    void ring() {
      if (task != null) {
        execute(
            () -> {
              if (task != null) {
                task.run();
              }
            });
      }
    }

    @Override
    public void cancel() {
      task = null;
    }
  }
}
