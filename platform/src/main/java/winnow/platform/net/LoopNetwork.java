package winnow.platform.net;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongSupplier;
import winnow.model.codec.Codec;
import winnow.model.codec.Malformed;
import winnow.model.codec.NeedsNewerSchema;
import winnow.model.message.Request;
import winnow.platform.net.RequestType.Addressed;
import winnow.runtime.Addressing;
import winnow.runtime.CallAdmission;
import winnow.runtime.ClusterVersion;
import winnow.runtime.Counters;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.ServedCall;
import winnow.runtime.Unavailable;

/** One loop's calls and handlers. It does the encoding and decoding; socket threads move bytes. */
final class LoopNetwork implements Network {
  /** Decoding more than this would hold up the loop, so another thread does it. */
  private static final int INLINE_DECODE_BYTES = 1 << 20;

  private final Loop loop;
  private final Handlers handlers;
  private final Addressing addressing;
  private final Function<String, Link> links;
  private final LongSupplier callNumbers;
  private final LongAdder calls;
  private final LongAdder bytesSent;

  LoopNetwork(
      Loop loop,
      Handlers handlers,
      Addressing addressing,
      Function<String, Link> links,
      LongSupplier callNumbers,
      Counters counters) {
    this.loop = loop;
    this.handlers = handlers;
    this.addressing = addressing;
    this.links = links;
    this.callNumbers = callNumbers;
    calls = counters.get("network_calls");
    bytesSent = counters.get("network_bytes_sent");
  }

  @Override
  public <R> Promise<R> call(String address, Request<R> request, long timeoutMillis) {
    RequestType type = RequestType.of(request.getClass());
    Addressing.Envelope envelope = addressing.envelopeFor(address, request);
    Promise<R> result = new Promise<>();
    byte[] body;
    try {
      body = encode(type.request(), new Addressed(envelope, request));
    } catch (Unavailable e) {
      result.fail(e);
      return result;
    }
    long call = Message.callNumber(callNumbers.getAsLong(), timeoutMillis);
    Link link = links.apply(address);
    Loop.Timer timeout =
        loop.after(
            timeoutMillis,
            () -> {
              link.abandon(call);
              result.fail(
                  new Unavailable(
                      address + " did not answer " + type.name() + " in " + timeoutMillis + " ms"));
            });
    calls.increment();
    link.send(
        new Message(Message.Kind.REQUEST, call, type.id(), request.partition(), body),
        answer ->
            loop.execute(
                () -> {
                  timeout.cancel();
                  settle(result, type, answer, envelope.database() != 0);
                }));
    return result;
  }

  @SuppressWarnings("unchecked") // The reply's codec was derived from R.
  private <R> void settle(
      Promise<R> result, RequestType type, Message answer, boolean ofOwnDatabase) {
    if (answer.kind() != Message.Kind.REPLY) {
      result.fail(new Unavailable(answer.reason()));
      return;
    }
    if (answer.schema() < Codec.PREVIOUS_SCHEMA) {
      result.fail(new Unavailable(ClusterVersion.CLUSTER_TOO_OLD));
      return;
    }
    if (ofOwnDatabase || answer.schema() > Codec.SCHEMA) {
      addressing.clusterVersion().learn(answer.schema());
    }
    Runnable completion =
        () -> {
          R reply;
          try {
            reply = (R) decode(type.reply(), answer);
          } catch (Unavailable e) {
            result.fail(e);
            return;
          }
          result.complete(reply);
        };
    if (isLarge(answer)) {
      loop.spawn(completion);
    } else {
      completion.run();
    }
  }

  @Override
  public <Q extends Request<R>, R> Binding serve(
      Class<Q> type, int partition, Function<Q, R> handler) {
    return bind(type, partition, handler, false);
  }

  @Override
  public <Q extends Request<R>, R> Binding serveAtOnce(Class<Q> type, Function<Q, R> handler) {
    return bind(type, Request.NODE, handler, true);
  }

  private <Q extends Request<R>, R> Binding bind(
      Class<Q> type, int partition, Function<Q, R> handler, boolean atOnce) {
    Service service = new Service(type, request -> handler.apply(type.cast(request)), atOnce);
    Binding route = handlers.add(service.type, partition, service);
    return () -> {
      service.closed = true;
      route.close();
    };
  }

  private byte[] encode(Codec<Object> codec, Object value) {
    byte[] bytes;
    try {
      bytes = codec.encodeVersioned(value, addressing.clusterVersion().current());
    } catch (NeedsNewerSchema e) {
      throw new Unavailable(e.getMessage() + "; see 'winnow upgrade --finalize'");
    }
    if (bytes.length > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "a "
              + (value instanceof Addressed sent ? sent.request() : value).getClass()
              + " of "
              + bytes.length
              + " bytes is too large to send");
    }
    bytesSent.add(bytes.length);
    return bytes;
  }

  /** Only a fiber may decode a large message. */
  private Object decode(Codec<Object> codec, Message message) {
    try {
      return isLarge(message)
          ? loop.offload(() -> codec.decodeVersioned(message.body(), "it")).await()
          : codec.decodeVersioned(message.body(), "it");
    } catch (Malformed e) {
      throw new Unavailable(
          "a message cannot be read, so the nodes may differ in version: " + e.getMessage());
    }
  }

  private static boolean isLarge(Message message) {
    return message.body().length > INLINE_DECODE_BYTES;
  }

  private final class Service implements Handlers.Handler {
    private final RequestType type;
    private final CallAdmission.Entrance entrance;
    private final Function<Object, Object> handler;
    private final boolean atOnce;
    private volatile boolean closed;

    Service(Class<?> request, Function<Object, Object> handler, boolean atOnce) {
      this.atOnce = atOnce;
      this.handler = handler;
      type = RequestType.of(request);
      entrance = handlers.admission().entrance(loop, request);
    }

    @Override
    public void serve(Message request, Handlers.WayBack back) {
      ServedCall call;
      try {
        call = entrance.admit(request.body().length, request.patienceMs(), back::isClosed);
      } catch (Unavailable e) {
        back.refuse(Message.refusal(request.call(), e.getMessage()));
        return;
      }
      if (atOnce && !isLarge(request)) {
        back.answer(answer(request, call), call);
      } else {
        call.start(() -> back.answer(answer(request, call), call));
      }
    }

    private Message answer(Message request, ServedCall call) {
      try {
        return call.answer(() -> handle(request));
      } catch (Unavailable e) {
        return Message.refusal(request.call(), e.getMessage());
      }
    }

    private Message handle(Message request) {
      Addressed decoded = (Addressed) decode(type.request(), request);
      if (closed) {
        return Message.refusal(request.call(), "the node no longer serves " + type.name());
      }
      long database = decoded.envelope().database();
      if (database != 0 && database == addressing.database()) {
        addressing.clusterVersion().learn(request.schema());
      }
      Object reply =
          addressing.answer(
              decoded.envelope(), decoded.request(), () -> handler.apply(decoded.request()));
      return request.reply(
          decoded.request().hasLongReply()
              ? loop.offload(() -> encode(type.reply(), reply)).await()
              : encode(type.reply(), reply));
    }
  }
}
