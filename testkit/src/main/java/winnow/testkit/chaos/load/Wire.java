package winnow.testkit.chaos.load;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiFunction;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.chaos.record.Entry;
import winnow.testkit.chaos.record.Recorder;
import winnow.v1.AuditReply;
import winnow.v1.AuditRequest;
import winnow.v1.Failure;
import winnow.v1.OperatorGrpc;
import winnow.v1.StatusReply;
import winnow.v1.StatusRequest;
import winnow.v1.WinnowGrpc;

/** The public API in one encoding, with each attempt recorded. */
public final class Wire implements Caller, AutoCloseable {
  /** With the latest repeat of a commit, still inside the 10 minutes for which it is recognised. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private static final Duration FIRST_DEADLINE = Duration.ofSeconds(2);

  private final Recorder recorder;
  private final List<Gateway> gateways;
  private final int firstNumber;
  private final AtomicLongArray shunnedUntil;
  private final AtomicInteger turn = new AtomicInteger();

  private Wire(
      TestCluster.Access access,
      Recorder recorder,
      int firstNumber,
      BiFunction<URI, TestCluster.Access, Gateway> connect) {
    this.recorder = recorder;
    this.firstNumber = firstNumber;
    gateways =
        access.gateways().stream().map(url -> connect.apply(URI.create(url), access)).toList();
    shunnedUntil = new AtomicLongArray(gateways.size());
  }

  public static Wire grpc(TestCluster.Access access, Recorder recorder) {
    return new Wire(access, recorder, 0, GrpcGateway::new);
  }

  public static Wire json(TestCluster.Access access, Recorder recorder) {
    return new Wire(access, recorder, Entry.Call.FIRST_JSON, JsonGateway::new);
  }

  /** Empty if the cluster does not answer at once. */
  public Optional<StatusReply> status() {
    Message reply =
        attempt(WinnowGrpc.getStatusMethod(), StatusRequest.getDefaultInstance(), FIRST_DEADLINE);
    return reply instanceof StatusReply status ? Optional.of(status) : Optional.empty();
  }

  Optional<AuditReply> audit() {
    Message reply =
        attempt(OperatorGrpc.getAuditMethod(), AuditRequest.getDefaultInstance(), PATIENCE);
    return reply instanceof AuditReply audit ? Optional.of(audit) : Optional.empty();
  }

  /** Repeats the request, through one gateway after another, until it has a reply or a refusal. */
  @Override
  public <Q extends Message> Message call(
      MethodDescriptor<Q, ? extends Message> method, Q request) {
    long start = System.nanoTime();
    for (int failures = 0; ; failures++) {
      Duration deadline = FIRST_DEADLINE.plus(Time.since(start));
      Message reply =
          attempt(
              method,
              request,
              deadline.compareTo(Duration.ofSeconds(15)) < 0 ? deadline : Duration.ofSeconds(15));
      if (!isOpen(reply) || Time.since(start).compareTo(PATIENCE) > 0) {
        return reply;
      }
      Time.sleep(Duration.ofMillis(Math.min(50L * failures, 500)));
    }
  }

  <Q extends Message> Message attempt(
      MethodDescriptor<Q, ? extends Message> method, Q request, Duration deadline) {
    return attemptAs(request, method, request, deadline);
  }

  /** Records the call as {@code meaning}, a request that must have the same effect and answer. */
  <Q extends Message> Message attemptAs(
      Message meaning,
      MethodDescriptor<Q, ? extends Message> method,
      Q request,
      Duration deadline) {
    int gateway = pick();
    long sent = recorder.now();
    Message reply = gateways.get(gateway).send(method, request, deadline);
    if (isOpen(reply) && shunnedUntil.get(gateway) < recorder.now()) {
      shunnedUntil.set(gateway, recorder.now() + Entry.SECOND);
      gateways.get(gateway).redial();
    }
    recorder.call(firstNumber + gateway, sent, meaning, reply);
    return reply;
  }

  @Override
  public void close() {
    gateways.forEach(Gateway::close);
  }

  private static boolean isOpen(Message reply) {
    return reply instanceof Failure failure && failure.getError() == Failure.Error.UNAVAILABLE;
  }

  /** The next gateway that has not failed in the last second, if there is one. */
  private int pick() {
    int first = Math.floorMod(turn.getAndIncrement(), gateways.size());
    for (int i = 0; i < gateways.size(); i++) {
      int gateway = (first + i) % gateways.size();
      if (shunnedUntil.get(gateway) <= recorder.now()) {
        return gateway;
      }
    }
    return first;
  }
}
