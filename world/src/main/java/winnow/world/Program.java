package winnow.world;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import winnow.model.message.Request;
import winnow.runtime.Addressing;
import winnow.runtime.CallAdmission;
import winnow.runtime.Counters;
import winnow.runtime.Disk;
import winnow.runtime.Heap;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;

/** One life of the node on a machine, from its start to its crash. */
final class Program implements Host {
  private record Route(Class<?> type, int partition) {}

  record Handler(CallAdmission.Entrance entrance, Function<Object, ?> answer) {}

  private final Machine machine;
  private final Scheduler scheduler;
  private final Wires wires;
  private final SplittableRandom random;
  private final Disk disk;
  private final long clockOrigin;
  private final CallAdmission admission;
  private final Addressing addressing = new Addressing();
  private final Counters counters = new Counters();
  private final List<SeededLoop> loops = new ArrayList<>();
  private final Map<Route, Handler> handlers = new HashMap<>();
  private boolean alive = true;
  private boolean paused;

  Program(Machine machine, Scheduler scheduler, Wires wires, SplittableRandom random) {
    this.machine = machine;
    this.scheduler = scheduler;
    this.wires = wires;
    this.random = random;
    disk = machine.disk();
    admission = new CallAdmission(machine::heapBytes);
    clockOrigin = random.nextLong(-(1L << 50), 1L << 50);
  }

  @Override
  public int lanes() {
    return machine.lanes();
  }

  @Override
  @SuppressWarnings("unchecked") // Tunings are kept by their class.
  public <T extends Record> T tuning(T standard) {
    return (T) machine.tuning(standard);
  }

  @Override
  public Heap heap() {
    return new Heap(machine.heapBytes());
  }

  /** Work takes no time in this world. */
  @Override
  public double machineLoad() {
    return 0;
  }

  @Override
  public Loop newLoop(String name) {
    SeededLoop loop = new SeededLoop(this, scheduler, random.split());
    loops.add(loop);
    return loop;
  }

  @Override
  public Network network(Loop loop) {
    return new Network() {
      @Override
      public <R> Promise<R> call(String address, Request<R> request, long timeoutMillis) {
        return wires.call(
            machine.address(),
            loop,
            address,
            addressing.envelopeFor(address, request),
            request,
            timeoutMillis);
      }

      @Override
      public <Q extends Request<R>, R> Binding serve(
          Class<Q> type, int partition, Function<Q, R> answer) {
        Route route = new Route(type, partition);
        Handler handler =
            new Handler(
                admission.entrance(loop, type), request -> answer.apply(type.cast(request)));
        if (handlers.putIfAbsent(route, handler) != null) {
          throw new IllegalStateException(machine.address() + " already serves " + route);
        }
        return () -> handlers.remove(route, handler);
      }
    };
  }

  @Override
  public Addressing addressing() {
    return addressing;
  }

  @Override
  public Disk disk() {
    return disk;
  }

  @Override
  public Counters counters() {
    return counters;
  }

  @Nullable Handler handlerOf(Request<?> request) {
    return handlers.get(new Route(request.getClass(), request.partition()));
  }

  Machine machine() {
    return machine;
  }

  long nanos() {
    return clockOrigin + scheduler.now() + machine.gainedNanos();
  }

  boolean isAlive() {
    return alive;
  }

  boolean isPaused() {
    return paused;
  }

  void setPaused(boolean paused) {
    this.paused = paused;
    loops.forEach(SeededLoop::askForTurn);
  }

  void end() {
    alive = false;
  }
}
