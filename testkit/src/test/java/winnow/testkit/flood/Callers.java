package winnow.testkit.flood;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;

/** Plain gRPC callers, which have none of the client library's restraint. */
final class Callers implements AutoCloseable {
  private static final int CONNECTIONS = 8;
  private static final Duration SHORTEST_PATIENCE = Duration.ofMillis(100);
  private static final int PATIENCES = 8;
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final List<ManagedChannel> channels;
  private final String token;
  private final AtomicInteger numbers = new AtomicInteger();

  Callers(TestCluster.Access access) {
    URI gateway = URI.create(access.gateways().getFirst());
    token = access.token();
    channels =
        Stream.generate(
                () ->
                    Grpc.newChannelBuilderForAddress(
                            gateway.getHost(),
                            gateway.getPort(),
                            InsecureChannelCredentials.create())
                        .directExecutor()
                        .disableRetry()
                        .maxInboundMessageSize(Integer.MAX_VALUE)
                        .build())
            .limit(CONNECTIONS)
            .toList();
  }

  /** Callers that each repeat a request until it is answered, and then send the next. */
  final class Running {
    private final Map<Status.Code, Integer> outcomes = new ConcurrentSkipListMap<>();
    private final CompletableFuture<Void> hasRepeated = new CompletableFuture<>();
    private final AtomicInteger yetToRepeat;
    private final CompletableFuture<?>[] ends;
    private volatile boolean isStopped;

    private Running(Flood<?> flood, int callers) {
      yetToRepeat = new AtomicInteger(callers);
      ends =
          IntStream.range(0, callers)
              .mapToObj(
                  caller ->
                      CompletableFuture.runAsync(
                          () ->
                              repeat(flood, SHORTEST_PATIENCE.multipliedBy(1 + caller % PATIENCES)),
                          Thread::startVirtualThread))
              .toArray(CompletableFuture<?>[]::new);
    }

    /** Completes once every caller's first attempt has ended. */
    CompletableFuture<Void> hasRepeated() {
      return hasRepeated;
    }

    CompletableFuture<Void> stop() {
      isStopped = true;
      return CompletableFuture.allOf(ends);
    }

    private void repeat(Flood<?> flood, Duration patience) {
      int number = numbers.incrementAndGet();
      for (int own = 0; own < 2 || !isStopped; own++) {
        Status.Code code = attempt(flood, number, patience).getCode();
        outcomes.merge(code, 1, Integer::sum);
        if (code != Status.Code.UNAVAILABLE && code != Status.Code.DEADLINE_EXCEEDED) {
          number = numbers.incrementAndGet();
        }
        Time.sleep(PAUSE);
        if (own == 0 && yetToRepeat.decrementAndGet() == 0) {
          hasRepeated.complete(null);
        }
      }
    }

    @Override
    public String toString() {
      return outcomes.toString();
    }
  }

  Running start(Flood<?> flood, int callers) {
    return new Running(flood, callers);
  }

  /** One caller that repeats the call until it has an answer, or its connection is shut down. */
  CompletableFuture<Status> insist(Flood<?> flood) {
    return CompletableFuture.supplyAsync(
        () -> {
          int number = numbers.incrementAndGet();
          Status status = attempt(flood, number, Time.PROMISE);
          while (status.getCode() == Status.Code.UNAVAILABLE && !channels.getFirst().isShutdown()) {
            Time.sleep(PAUSE);
            status = attempt(flood, number, Time.PROMISE);
          }
          return status;
        },
        Thread::startVirtualThread);
  }

  private <Q> Status attempt(Flood<Q> flood, int number, Duration patience) {
    return send(
        channels.get(number % CONNECTIONS),
        flood.method(),
        flood.requests().apply(number),
        patience);
  }

  private <Q, R> Status send(
      ManagedChannel channel, MethodDescriptor<Q, R> method, List<Q> requests, Duration patience) {
    CompletableFuture<Status> outcome = new CompletableFuture<>();
    ClientCall<Q, R> call =
        channel.newCall(method, CallOptions.DEFAULT.withDeadlineAfter(patience));
    Metadata headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
    call.start(
        new ClientCall.Listener<>() {
          private int replies;

          @Override
          public void onMessage(R reply) {
            if (++replies == requests.size() && !method.getType().serverSendsOneMessage()) {
              outcome.complete(Status.OK);
            }
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            outcome.complete(status);
          }
        },
        headers);
    call.request(requests.size());
    requests.forEach(call::sendMessage);
    call.halfClose();
    Status status = outcome.join();
    call.cancel("the caller has what it wanted", null);
    return status;
  }

  @Override
  public void close() {
    channels.forEach(ManagedChannel::shutdownNow);
  }
}
