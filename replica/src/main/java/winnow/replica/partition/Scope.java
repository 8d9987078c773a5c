package winnow.replica.partition;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import winnow.model.message.Request;
import winnow.runtime.Damaged;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.ServedCall;
import winnow.runtime.Unavailable;

/**
 * The loop and network of one copy of a partition. Closing it ends, at one stroke, every task,
 * fiber and handler that the copy started, so no role needs code to stop its own.
 */
final class Scope implements Loop, Network {
  private static final long SECOND_MS = 1_000;

  private final Loop lane;
  private final Network network;
  private final Consumer<Damaged> onDamage;
  private final Consumer<UncheckedIOException> onFailure;
  private final List<Handler> handlers = new ArrayList<>();
  private final Set<Promise<?>> answering = new LinkedHashSet<>();
  private final Promise<Boolean> quiet = new Promise<>();
  private long tasksRun;
  private int offloaded;
  private boolean serving;
  private boolean closed;

  /** {@code onFailure} must close the scope, or throw. */
  Scope(
      Loop lane,
      Network network,
      Consumer<Damaged> onDamage,
      Consumer<UncheckedIOException> onFailure) {
    this.onFailure = onFailure;
    this.lane = lane;
    this.network = network;
    this.onDamage = onDamage;
  }

  /** Runs the task now, unless the scope is closed. Damage closes it. */
  void run(Runnable task) {
    if (closed) {
      return;
    }
    tasksRun++;
    try {
      task.run();
    } catch (Damaged damage) {
      close();
      onDamage.accept(damage);
    } catch (UncheckedIOException failure) {
      onFailure.accept(failure);
    }
  }

  long tasksRun() {
    return tasksRun;
  }

  /** Puts the handlers into service, which until now were only noted. */
  void startServing() {
    if (!serving && !closed) {
      serving = true;
      handlers.forEach(Handler::bind);
    }
  }

  /** Puts the handlers of some requests into service ahead of the rest. */
  void startServingOnly(Set<Class<?>> types) {
    handlers.stream().filter(handler -> types.contains(handler.type)).forEach(Handler::bind);
  }

  boolean isServing() {
    return serving && !closed;
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    List.copyOf(handlers).forEach(Handler::close);
    answering.forEach(answer -> answer.fail(new Unavailable("this copy has been closed")));
    noteQuiet();
  }

  /** In a fiber of the lane: waits until the scope is closed and none of its work still runs. */
  void awaitQuiet() {
    quiet.await();
  }

  @Override
  public long nanos() {
    return lane.nanos();
  }

  @Override
  public long cpuNanos() {
    return lane.cpuNanos();
  }

  @Override
  public void sendWhatWaits() {
    lane.sendWhatWaits();
  }

  @Override
  public long wallMicros() {
    return lane.wallMicros();
  }

  @Override
  public RandomGenerator random() {
    return lane.random();
  }

  @Override
  public void execute(Runnable task) {
    lane.execute(() -> run(task));
  }

  @Override
  public void runNow(Runnable task) {
    run(task);
  }

  @Override
  public Timer after(long millis, Runnable task) {
    return lane.after(millis, () -> run(task));
  }

  /** Pauses of whole seconds end on a second, so that a lane wakes once for all of them. */
  @Override
  public void pauseBetweenTurns(long millis) {
    boolean wholeSeconds = millis > 0 && millis % SECOND_MS == 0;
    sleep(wholeSeconds ? millis - Math.floorMod(millis(), SECOND_MS) : millis);
  }

  @Override
  public <T> Promise<T> offload(Supplier<T> work) {
    return offload(work, () -> {});
  }

  /** {@code onEnd} runs on the lane, even if the scope has been closed meanwhile. */
  <T> Promise<T> offload(Supplier<T> work, Runnable onEnd) {
    offloaded++;
    Promise<T> done = lane.offload(work);
    Promise<T> result = confine(done);
    done.whenDone(
        () -> {
          offloaded--;
          onEnd.run();
          noteQuiet();
        });
    return result;
  }

  @Override
  public <R> Promise<R> call(String address, Request<R> request, long timeoutMillis) {
    return confine(network.call(address, request, timeoutMillis));
  }

  @Override
  public <Q extends Request<R>, R> Binding serve(
      Class<Q> type, int partition, Function<Q, R> handler) {
    Handler noted =
        new Handler(
            type, () -> network.serve(type, partition, request -> answer(handler, request)));
    handlers.add(noted);
    if (isServing()) {
      noted.bind();
    }
    return noted;
  }

  /** The transport's fiber outlives the scope, so the handler gets one of the scope's own. */
  private <Q, R> R answer(Function<Q, R> handler, Q request) {
    if (closed) {
      throw new Unavailable("this copy has been closed");
    }
    Promise<R> answer = ServedCall.continueOn(this, () -> handler.apply(request));
    answering.add(answer);
    try {
      return answer.await();
    } finally {
      answering.remove(answer);
    }
  }

  /** The same outcome, whose listeners run only while the scope is open. */
  private <T> Promise<T> confine(Promise<T> outside) {
    Promise<T> inside = new Promise<>();
    outside.whenDone(() -> run(() -> pass(outside, inside)));
    return inside;
  }

  private static <T> void pass(Promise<T> done, Promise<T> to) {
    T value;
    try {
      value = done.await();
    } catch (RuntimeException failure) {
      to.fail(failure);
      return;
    }
    to.complete(value);
  }

  private void noteQuiet() {
    if (closed && offloaded == 0) {
      quiet.complete(true);
    }
  }

  private final class Handler implements Binding {
    private final Class<?> type;
    private final Supplier<Binding> binder;
    private @Nullable Binding bound;

    Handler(Class<?> type, Supplier<Binding> binder) {
      this.type = type;
      this.binder = binder;
    }

    void bind() {
      if (bound == null) {
        bound = binder.get();
      }
    }

    @Override
    public void close() {
      if (handlers.remove(this) && bound != null) {
        bound.close();
      }
    }
  }
}
