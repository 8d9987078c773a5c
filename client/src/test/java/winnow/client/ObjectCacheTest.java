package winnow.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import winnow.v1.ChangesReply;
import winnow.v1.ChangesRequest;
import winnow.v1.Failure;
import winnow.v1.ReadReply;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;
import winnow.v1.WinnowGrpc;

/** A cache that holds one of two objects, which the newest commit wrote. */
class ObjectCacheTest {
  private static final long KEPT = 10;
  private static final long LOST = 20;

  /** Calls that may take this long go by themselves, and the stand-in needs no pipe. */
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final StandIn gateway = new StandIn();
  private Server server;
  private WinnowClient client;
  private ObjectCache cache;

  @BeforeEach
  void cacheOneObject() throws IOException {
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(gateway)
            .build()
            .start();
    client =
        WinnowClient.builder(List.of("http://localhost:" + server.getPort()), "token")
            .timeout(TIMEOUT)
            .attemptTimeout(TIMEOUT)
            .connect();
    cache = client.cache(1 << 20);
    assertThat(cache.read(1).getVersion()).isEqualTo(LOST);
  }

  @AfterEach
  void stop() {
    cache.close();
    client.close();
    server.shutdownNow();
  }

  @Test
  void syncGoesBackWithTheDatabase() {
    gateway.newest = KEPT;
    cache.sync();

    assertThat(cache.tid()).isEqualTo(KEPT);
    assertThat(cache.read(1).getVersion()).isEqualTo(KEPT);
  }

  @Test
  void aReadThatMeetsTheLossShowsOnlyWhatWasKept() {
    gateway.newest = KEPT;

    assertThat(cache.read(List.of(1L, 2L)).getObjectsList())
        .extracting(StoredObject::getVersion)
        .containsExactly(KEPT, KEPT);
  }

  @Test
  void anOldReplyThatEndsASilenceDoesNotMakeItFresh() throws InterruptedException {
    gateway.newest = LOST + 2;
    gateway.streams.take();
    // The subscription opens another once the first has been silent for 3 s.
    gateway.streams.take().onNext(change(LOST + 1, 2));
    while (cache.tid() == LOST) {
      Thread.sleep(1);
    }

    assertThat(cache.read(1).getVersion()).isEqualTo(LOST + 2);
  }

  @Test
  void aFeedThatKeepsComingButStaysBehindDoesNotKeepItFresh() throws InterruptedException {
    StreamObserver<ChangesReply> stream = gateway.streams.take();
    gateway.newest = LOST + 1_000;
    for (int i = 1; i <= 35; i++) {
      stream.onNext(change(LOST + i, 2));
      Thread.sleep(100);
    }

    assertThat(cache.read(1).getVersion()).isEqualTo(LOST + 1_000);
  }

  @Test
  void aSubscriptionThatWasBehindALostCommitDoesNotCarryTheCachePastIt() throws Exception {
    StreamObserver<ChangesReply> behind = gateway.streams.take();
    gateway.newest = LOST + 1;
    cache.sync();
    assertThat(cache.read(1).getVersion()).isEqualTo(LOST + 1);

    gateway.lost = LOST + 1;
    gateway.newest = LOST + 2;
    behind.onNext(change(LOST + 2, 2));
    // The reply has been dealt with once the cache subscribes again, for whatever reason.
    gateway.streams.take();
    cache.sync();

    assertThat(cache.read(1).getVersion()).isEqualTo(LOST + 2);
  }

  @Test
  void anObjectIsPresentAgainAfterARecoveryThatLostOnlyItsSweep() {
    gateway.state = StoredObject.State.RECLAIMED;
    assertThat(cache.read(2).getState()).isEqualTo(StoredObject.State.RECLAIMED);

    gateway.state = StoredObject.State.PRESENT;
    cache.sync();

    assertThat(cache.read(2).getState()).isEqualTo(StoredObject.State.PRESENT);
  }

  private static ChangesReply change(long tid, long written) {
    return ChangesReply.newBuilder()
        .setTid(tid)
        .addCommits(ChangesReply.Commit.newBuilder().setTid(tid).addWritten(written))
        .build();
  }

  /** Every object has the newest commit's version. A stream has only what a test puts into it. */
  private static final class StandIn extends WinnowGrpc.WinnowImplBase {
    final BlockingQueue<StreamObserver<ChangesReply>> streams = new LinkedBlockingQueue<>();
    volatile long newest = LOST;
    volatile long lost = -1;
    volatile StoredObject.State state = StoredObject.State.PRESENT;

    @Override
    public void read(ReadRequest request, StreamObserver<ReadReply> caller) {
      ReadReply.Builder reply = ReadReply.newBuilder().setTid(newest);
      request
          .getIdsList()
          .forEach(id -> reply.addObjectsBuilder().setId(id).setVersion(newest).setState(state));
      answer(request.getAt(), reply.build(), caller);
    }

    @Override
    public void changes(ChangesRequest request, StreamObserver<ChangesReply> caller) {
      answer(
          request.getAfter(),
          request.getAfter() < newest
              ? change(newest, 1)
              : ChangesReply.newBuilder().setTid(newest).build(),
          caller);
    }

    @Override
    public void followChanges(ChangesRequest request, StreamObserver<ChangesReply> caller) {
      streams.add(caller);
    }

    private <R> void answer(long tid, R reply, StreamObserver<R> caller) {
      if (tid > newest || tid == lost) {
        Metadata trailers = new Metadata();
        trailers.put(
            WinnowException.TRAILER,
            Failure.newBuilder().setError(Failure.Error.SNAPSHOT_TOO_OLD).build());
        caller.onError(Status.OUT_OF_RANGE.asException(trailers));
      } else {
        caller.onNext(reply);
        caller.onCompleted();
      }
    }
  }
}
