package winnow.client;

import io.grpc.ChannelCredentials;
import io.grpc.Context;
import io.grpc.InsecureChannelCredentials;
import io.grpc.MethodDescriptor;
import io.grpc.TlsChannelCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.v1.ChangesRequest;
import winnow.v1.CommitReply;
import winnow.v1.CommitRequest;
import winnow.v1.Failure;
import winnow.v1.PipedCall;
import winnow.v1.PipedReply;
import winnow.v1.ReadReply;
import winnow.v1.ReadRequest;
import winnow.v1.WinnowGrpc;

/**
 * The connections to one gateway. After it fails a call it is in doubt, until it answers a probe:
 * so a frozen gateway delays the calls that were already on their way, and no later ones.
 */
final class Gateway {
  /** How one attempt ended. It is told on the network's threads, and must not block. */
  interface Listener<R> {
    void answered(R reply);

    void failed(Failure failure, boolean timedOut);

    /** For how much longer a reply that is still arriving may take. */
    default long remainingMs() {
      return 0;
    }
  }

  /** How far it is in doubt. A call goes to a gateway with the least. */
  enum Doubt {
    NONE,
    CALL_FAILED,
    CALL_UNANSWERED,
    /** Dead, frozen and slow rank alike, so that none of them keeps calls from the others. */
    PROBE_FAILED
  }

  /**
   * A stream of changes. {@code line} is to be left when it is cancelled.
   *
   * @param onUnavailable see {@link Connection#onUnavailable}
   */
  record Feed(ChangeStream stream, LongCallConnections.Line line, Runnable onUnavailable) {}

  private static final Executor AFTER_PROBE_PAUSE =
      CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS, Runnable::run);
  private static final long PROBE_TIMEOUT_MS = 2_000;

  // What goes through a pipe. A gateway takes up to 64 KiB, and answers with up to 1 MiB.
  private static final int MAX_PIPED_BYTES = 60 << 10;
  private static final int MAX_PIPED_IDS = 64;

  private final URI url;
  private final List<Connection> connections;
  private final AtomicInteger turn = new AtomicInteger();
  private final LongCallConnections longCalls;
  private final AtomicReference<Doubt> doubt = new AtomicReference<>(Doubt.NONE);
  private final AtomicBoolean probing = new AtomicBoolean();

  Gateway(URI url, WinnowClient.Builder settings) {
    this.url = url;
    boolean secure = url.getScheme().equals("https");
    ChannelCredentials credentials =
        secure ? tls(settings.trustedCertificates) : InsecureChannelCredentials.create();
    int port = url.getPort() >= 0 ? url.getPort() : secure ? 443 : 80;

    TokenSource token = settings.token;
    long attemptMs = settings.attemptTimeout.toMillis();
    Supplier<Connection> connect =
        () -> new Connection(url.getHost(), port, credentials, token, attemptMs);
    connections = Stream.generate(connect).limit(settings.connectionsPerGateway).toList();
    longCalls = new LongCallConnections(connect);
  }

  URI url() {
    return url;
  }

  Doubt doubt() {
    return Objects.requireNonNull(doubt.get());
  }

  /** Sends a call on a stream of its own. */
  <Q, R> void send(MethodDescriptor<Q, R> method, Q request, long timeoutMs, Listener<R> listener) {
    Connection connection = next();
    connection.send(method, request, timeoutMs, watched(connection, listener::answered, listener));
  }

  /** The same for a call that may wait for long. */
  <Q, R> void sendSlow(
      MethodDescriptor<Q, R> method, Q request, long timeoutMs, Listener<R> listener) {
    LongCallConnections.Line line = longCalls.take();
    Listener<R> watched = watched(line.connection(), listener::answered, listener);
    line.connection()
        .send(
            method,
            request,
            timeoutMs,
            new Listener<>() {
              @Override
              public void answered(R reply) {
                line.leave();
                watched.answered(reply);
              }

              @Override
              public void failed(Failure failure, boolean timedOut) {
                line.leave();
                watched.failed(failure, timedOut);
              }

              @Override
              public long remainingMs() {
                return watched.remainingMs();
              }
            });
  }

  void read(ReadRequest request, long timeoutMs, Listener<ReadReply> listener) {
    Runnable alone = () -> send(WinnowGrpc.getReadMethod(), request, timeoutMs, listener);
    Consumer<PipedReply> onReply =
        reply -> {
          if (reply.getAskAlone()) {
            alone.run();
          } else {
            listener.answered(reply.getRead());
          }
        };
    if (request.getIdsCount() > MAX_PIPED_IDS
        || !pipe(PipedCall.newBuilder().setRead(request), timeoutMs, onReply, listener)) {
      alone.run();
    }
  }

  void commit(CommitRequest request, long timeoutMs, Listener<CommitReply> listener) {
    Consumer<PipedReply> onReply = reply -> listener.answered(reply.getCommit());
    if (request.getSerializedSize() > MAX_PIPED_BYTES
        || !pipe(PipedCall.newBuilder().setCommit(request), timeoutMs, onReply, listener)) {
      send(WinnowGrpc.getCommitMethod(), request, timeoutMs, listener);
    }
  }

  Feed follow(ChangesRequest request) {
    LongCallConnections.Line line = longCalls.take();
    Runnable onUnavailable = line.connection().onUnavailable();
    return new Feed(line.connection().follow(request), line, onUnavailable);
  }

  void close() {
    connections.forEach(Connection::close);
    longCalls.close();
  }

  private boolean pipe(
      PipedCall.Builder call, long timeoutMs, Consumer<PipedReply> onReply, Listener<?> onFailure) {
    Connection connection = next();
    boolean fits = connection.canPipe(timeoutMs);
    if (fits) {
      connection.pipe(call, timeoutMs, watched(connection, onReply, onFailure));
    }
    return fits;
  }

  private Connection next() {
    return connections.get(Math.floorMod(turn.getAndIncrement(), connections.size()));
  }

  private <R> Listener<R> watched(
      Connection connection, Consumer<R> onReply, Listener<?> onFailure) {
    Runnable onUnavailable = connection.onUnavailable();
    return new Listener<>() {
      @Override
      public void answered(R reply) {
        onReply.accept(reply);
      }

      @Override
      public void failed(Failure failure, boolean timedOut) {
        if (failure.getError() == Failure.Error.UNAVAILABLE) {
          onUnavailable.run();
          raise(timedOut ? Doubt.CALL_UNANSWERED : Doubt.CALL_FAILED);
          beginProbing(AFTER_PROBE_PAUSE);
        }
        onFailure.failed(failure, timedOut);
      }

      @Override
      public long remainingMs() {
        return onFailure.remainingMs();
      }
    };
  }

  /** Probes until one is answered, unless that has begun already. */
  void beginProbing(Executor start) {
    if (!probing.getAndSet(true)) {
      start.execute(Context.ROOT.wrap(this::probe));
    }
  }

  /**
   * The root's version shows that the gateway reaches the ledger and a store, and costs it little.
   * The other connections are dialled only once it has been answered.
   */
  private void probe() {
    Connection first = connections.get(0);
    if (first.isClosed()) {
      return;
    }
    first.redial();
    Runnable onUnavailable = first.onUnavailable();
    first.send(
        WinnowGrpc.getVersionsMethod(),
        ReadRequest.newBuilder().addIds(0).build(),
        PROBE_TIMEOUT_MS,
        new Listener<>() {
          @Override
          public void answered(ReadReply reply) {
            trust();
          }

          @Override
          public void failed(Failure failure, boolean timedOut) {
            if (failure.getError() == Failure.Error.UNAVAILABLE) {
              onUnavailable.run();
              raise(Doubt.PROBE_FAILED);
              AFTER_PROBE_PAUSE.execute(Gateway.this::probe);
            } else {
              trust();
            }
          }
        });
  }

  /** Only an answered probe lowers the doubt. */
  private void raise(Doubt to) {
    doubt.updateAndGet(old -> old.compareTo(to) > 0 ? old : to);
  }

  private void trust() {
    connections.forEach(Connection::redial);
    // In this order, so that no doubt is left without a probe.
    probing.set(false);
    doubt.set(Doubt.NONE);
  }

  private static ChannelCredentials tls(@Nullable Path trusted) {
    TlsChannelCredentials.Builder tls = TlsChannelCredentials.newBuilder();
    try {
      return (trusted == null ? tls : tls.trustManager(trusted.toFile())).build();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the certificates in " + trusted, e);
    }
  }
}
