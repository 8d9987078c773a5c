package winnow.world;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import winnow.model.codec.Codec;
import winnow.model.message.Request;
import winnow.model.message.RequestCodecs;
import winnow.runtime.Addressing.Envelope;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.ServedCall;
import winnow.runtime.Unavailable;

/** The network between machines. Each request and reply travels as the bytes of its codec. */
public final class Wires {
  private static final long LOCAL_NANOS = 5 * Scheduler.MICRO;

  /** A request, or the reply to one, as it is sent. */
  public record Message(
      String from, String to, Request<?> request, @Nullable Object reply, int bytes) {}

  private record Link(String from, String to) {}

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Function<String, @Nullable Machine> machines;
  private final Set<Link> cut = new HashSet<>();
  private final List<Consumer<Message>> watchers = new ArrayList<>();
  private Predicate<Message> unwanted = _ -> false;
  private Predicate<Message> refused = _ -> false;
  private ToLongFunction<Message> heldMillis = _ -> 0;
  private Weather weather = Weather.CALM;
  private long fingerprint;

  Wires(Scheduler scheduler, RandomGenerator random, Function<String, @Nullable Machine> machines) {
    this.scheduler = scheduler;
    this.random = random;
    this.machines = machines;
  }

  public void setWeather(Weather weather) {
    this.weather = weather;
  }

  /** Loses whatever one machine sends to another. The other way still works. */
  public void cut(String from, String to) {
    cut.add(new Link(from, to));
  }

  /** Cuts every link between two groups, both ways. */
  public void partition(Collection<String> side, Collection<String> otherSide) {
    for (String one : side) {
      for (String other : otherSide) {
        cut(one, other);
        cut(other, one);
      }
    }
  }

  /** Loses the messages that match, in place of those that the last call named. */
  public void drop(Predicate<Message> unwanted) {
    this.unwanted = unwanted;
  }

  /** Fails the requests that match at once, in place of those that the last call named. */
  public void refuse(Predicate<Message> refused) {
    this.refused = refused;
  }

  /** Holds each message back for so many more milliseconds. */
  public void delay(ToLongFunction<Message> heldMillis) {
    this.heldMillis = heldMillis;
  }

  /** Ends all cuts, drops, refusals and delays. The weather stays. */
  public void heal() {
    cut.clear();
    drop(_ -> false);
    refuse(_ -> false);
    delay(_ -> 0);
  }

  public boolean isCut(String from, String to) {
    return !cut.isEmpty() && cut.contains(new Link(from, to));
  }

  /** Shows the watcher every message that is sent, whether it arrives or not. */
  public void watch(Consumer<Message> watcher) {
    watchers.add(watcher);
  }

  long fingerprint() {
    return fingerprint;
  }

  <R> Promise<R> call(
      String from,
      Loop loop,
      String to,
      Envelope envelope,
      Request<R> request,
      long timeoutMillis) {
    Call<R> call = new Call<>(from, loop, to, envelope, request, timeoutMillis);
    call.send();
    return call.result;
  }

  private void carry(Message message, Runnable arrival) {
    for (Consumer<Message> watcher : watchers) {
      watcher.accept(message);
    }
    if (unwanted.test(message)) {
      return;
    }
    long held = heldMillis.applyAsLong(message) * Scheduler.MILLI;
    if (message.from().equals(message.to())) {
      scheduler.after(held + LOCAL_NANOS, arrival);
    } else if (!isCut(message.from(), message.to()) && !happens(weather.loss())) {
      scheduler.after(held + travelNanos(), arrival);
      if (message.reply() == null && happens(weather.repeat())) {
        double echoMillis = Math.pow(weather.straggleMillis() + 1.0, random.nextDouble()) - 1;
        scheduler.after(held + travelNanos() + (long) (echoMillis * Scheduler.MILLI), arrival);
      }
    }
  }

  private long travelNanos() {
    long longest =
        happens(weather.straggle()) ? weather.straggleMillis() * 1_000 : weather.latencyMicros();
    return LOCAL_NANOS + random.nextLong(longest + 1) * Scheduler.MICRO;
  }

  private boolean happens(double chance) {
    return chance > 0 && random.nextDouble() < chance;
  }

  private byte[] encode(Codec<Object> codec, Object message) {
    byte[] bytes = codec.encodeVersioned(message);
    if (bytes.length > Network.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(message.getClass() + " takes " + bytes.length + " bytes");
    }
    fingerprint = 31 * fingerprint + Arrays.hashCode(bytes);
    return bytes;
  }

  private final class Call<R> {
    final Promise<R> result = new Promise<>();
    private final String from;
    private final Loop loop;
    private final String to;
    private final Envelope envelope;
    private final Request<R> request;
    private final RequestCodecs codecs;
    private final long timeoutMillis;
    private final Loop.Timer timeout;

    Call(
        String from,
        Loop loop,
        String to,
        Envelope envelope,
        Request<R> request,
        long timeoutMillis) {
      this.from = from;
      this.loop = loop;
      this.to = to;
      this.envelope = envelope;
      this.request = request;
      this.timeoutMillis = timeoutMillis;
      codecs = RequestCodecs.of(request.getClass());
      timeout = loop.after(timeoutMillis, () -> result.fail(unavailable("timed out")));
    }

    void send() {
      byte[] bytes = encode(codecs.request(), request);
      Message message = new Message(from, to, request, null, bytes.length);
      carry(
          message,
          () -> {
            if (refused.test(message)) {
              refuse(unavailable("was refused"));
            } else {
              arrive(
                  (Request<?>) codecs.request().decodeVersioned(bytes, "a request"), bytes.length);
            }
          });
    }

    private void arrive(Request<?> copy, int bytes) {
      Machine machine = machines.apply(to);
      Program program = machine == null ? null : machine.program();
      if (program == null) {
        refuse(unavailable("found nothing listening"));
        return;
      }
      Program.Handler handler = program.handlerOf(copy);
      if (handler != null) {
        admit(program, handler, copy, bytes);
      } else if (!program.isPaused()) {
        refuse(unavailable("found no handler"));
      }
    }

    private void admit(Program program, Program.Handler handler, Request<?> copy, int bytes) {
      try {
        ServedCall call = handler.entrance().admit(bytes, Math.max(1, timeoutMillis), () -> false);
        call.start(() -> answer(program, handler, copy, call));
      } catch (Unavailable e) {
        if (!program.isPaused()) {
          refuse(e);
        }
      }
    }

    /** A wire takes a reply at once, so the call ends here. */
    @SuppressWarnings("unchecked") // A handler of this request returns an R.
    private void answer(
        Program program, Program.Handler handler, Request<?> copy, ServedCall call) {
      try {
        Object reply =
            call.answer(
                () ->
                    program
                        .addressing()
                        .answer(envelope, copy, () -> handler.answer().apply(copy)));
        byte[] bytes = encode(codecs.reply(), reply);
        reply(
            reply,
            bytes.length,
            () -> result.complete((R) codecs.reply().decodeVersioned(bytes, "a reply")));
      } catch (Unavailable e) {
        refuse(e);
      }
      call.end();
    }

    private void refuse(Unavailable refusal) {
      reply(refusal, 0, () -> result.fail(refusal));
    }

    private void reply(Object reply, int bytes, Runnable completion) {
      carry(
          new Message(to, from, request, reply, bytes),
          () -> {
            timeout.cancel();
            loop.execute(completion);
          });
    }

    private Unavailable unavailable(String what) {
      return new Unavailable(request.getClass().getSimpleName() + " to " + to + " " + what);
    }
  }
}
