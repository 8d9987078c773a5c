package winnow.platform.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import winnow.model.message.Request;
import winnow.platform.Hosts;
import winnow.platform.SetupFailure;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

class NetworkTest extends Calls {
  @Test
  void messagesOfEverySizeInFlightTogetherEachGetTheirOwnReply() {
    Hosts.Node caller = hosts.start();
    String callee = echoing(hosts.start()).address();
    Random random = new Random(1);
    List<byte[]> sent =
        IntStream.concat(
                IntStream.range(Frames.PIECE_BYTES - 8, Frames.PIECE_BYTES + 8),
                IntStream.range(0, 3000).map(i -> random.nextInt(i % 100 == 0 ? 3 << 20 : 300)))
            .mapToObj(byte[]::new)
            .toList();
    sent.forEach(random::nextBytes);

    List<Echoed> replies =
        caller.call(
            () ->
                Promise.awaitAll(sent.stream().map(bytes -> send(caller, callee, bytes)).toList()));

    assertThat(replies).map(Echoed::bytes).containsExactlyElementsOf(sent);
  }

  @Test
  void aSmallCallOvertakesAHundredMegabytes() throws IOException {
    Hosts.Node caller = hosts.start();
    Hosts.Node callee = hosts.start();
    List<Integer> arrived = new ArrayList<>();
    callee.run(
        () ->
            callee
                .network()
                .serve(
                    Echo.class,
                    echo -> {
                      arrived.add(echo.bytes().length);
                      return new Echoed(new byte[0]);
                    }));

    try (Middlebox box = new Middlebox(callee.address())) {
      caller.run(
          () -> {
            Promise<Echoed> large = send(caller, box.address(), new byte[100 << 20]);
            send(caller, box.address(), "in between".getBytes(StandardCharsets.UTF_8)).await();
            large.await();
          });

      assertThat(box.seen.toString(StandardCharsets.ISO_8859_1).indexOf("in between"))
          .isBetween(0, 50 << 20);
      assertThat(arrived).containsExactly(10, 100 << 20);
    }
  }

  @Test
  void eachPartitionIsAnsweredOnItsOwnLoopUntilItsBindingCloses() {
    Hosts.Node node = hosts.start();
    Loop other = node.host().newLoop("other");
    Network.Binding binding =
        node.host()
            .network(other)
            .serve(
                Echo.class,
                7,
                _ -> new Echoed(Thread.currentThread().getName().getBytes(StandardCharsets.UTF_8)));
    Supplier<Echoed> ask =
        () -> node.network().call(node.address(), new Echo(7, new byte[0]), PATIENT_MS).await();

    assertThat(node.call(ask).bytes()).asString().isEqualTo("other");
    binding.close();
    assertThatThrownBy(() -> node.call(ask))
        .isInstanceOf(Unavailable.class)
        .hasMessageContaining("partition 7");
  }

  @Test
  void aHandlersRefusalReachesTheCallerInItsOwnWords() {
    Hosts.Node callee = hosts.start();
    callee
        .network()
        .serve(
            Echo.class,
            _ -> {
              throw new Unavailable("not the leader");
            });

    assertThatThrownBy(() -> echo(hosts.start(), callee.address(), "?"))
        .isInstanceOf(Unavailable.class)
        .hasMessage("not the leader");
  }

  @Test
  void aCallTimesOutOnAHandlerThatNeverAnswers() {
    Hosts.Node caller = hosts.start();
    Hosts.Node callee = hosts.start();
    callee.network().serve(Echo.class, _ -> new Promise<Echoed>().await());

    assertThatThrownBy(
            () ->
                caller.call(
                    () ->
                        caller
                            .network()
                            .call(callee.address(), new Echo(Request.NODE, new byte[0]), 50)
                            .await()))
        .isInstanceOf(Unavailable.class)
        .hasMessageContaining("did not answer Echo in 50 ms");
  }

  @Test
  void callsFailWithoutWaitingWhileAPeerIsDownAndWorkOnceItIsBack() {
    Hosts.Node caller = hosts.start();
    Address address = Hosts.freeAddress();
    Hosts.Node callee = hosts.start(address);
    CompletableFuture<Boolean> asked = new CompletableFuture<>();
    callee
        .network()
        .serve(
            Echo.class,
            _ -> {
              asked.complete(true);
              return new Promise<Echoed>().await();
            });
    Promise<Echoed> unanswered = caller.call(() -> send(caller, callee.address(), new byte[0]));
    asked.join();

    hosts.stop(callee);
    assertThatThrownBy(() -> caller.call(unanswered::await))
        .hasMessageContaining("cannot reach " + address);
    assertThatThrownBy(() -> echo(caller, callee.address(), "?"))
        .hasMessageContaining("cannot reach " + address);

    echoing(hosts.start(address));
    waitToReconnect(caller, callee.address());
    assertThat(echo(caller, callee.address(), "back")).isEqualTo("back");
  }

  @Test
  void aConnectionThatDiesInSilenceIsReplaced() throws IOException {
    Hosts.Node caller =
        hosts.start(
            new Transport.Settings(Hosts.freeAddress(), hosts.secret, Optional.empty(), 200));
    try (Middlebox box = new Middlebox(echoing(hosts.start()).address())) {
      waitToReconnect(caller, box.address());

      box.forgetConnections();

      assertThatThrownBy(() -> echo(caller, box.address(), "lost")).hasMessageContaining("silent");
      waitToReconnect(caller, box.address());
      assertThat(echo(caller, box.address(), "found")).isEqualTo("found");
    }
  }

  @Test
  void aSlowHandlerIsNotTakenForADeadConnection() {
    Hosts.Node caller =
        hosts.start(
            new Transport.Settings(Hosts.freeAddress(), hosts.secret, Optional.empty(), 200));
    Hosts.Node callee = hosts.start();
    callee
        .network()
        .serve(
            Echo.class,
            echo -> {
              callee.loop().sleep(2000);
              return new Echoed(echo.bytes());
            });

    assertThat(echo(caller, callee.address(), "slow")).isEqualTo("slow");
  }

  @Test
  void anIdleConnectionIsClosed() throws IOException, InterruptedException {
    Hosts.Node caller =
        hosts.start(
            new Transport.Settings(Hosts.freeAddress(), hosts.secret, Optional.empty(), 50));
    try (Middlebox box = new Middlebox(echoing(hosts.start()).address())) {
      waitToReconnect(caller, box.address());

      assertThat(
              box.closedByCaller.tryAcquire(box.connections(), PATIENT_MS, TimeUnit.MILLISECONDS))
          .isTrue();
    }
  }

  @Test
  void whatWaitsForAStalledPeerIsBounded() throws IOException {
    Hosts.Node caller = hosts.start();
    try (ServerSocket stalled = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + stalled.getLocalPort();

      assertThatThrownBy(
              () ->
                  caller.call(
                      () ->
                          IntStream.range(0, 1000)
                              .mapToObj(_ -> send(caller, address, new byte[50_000]))
                              .toList()
                              .getLast()
                              .await()))
          .hasMessageContaining("too much is waiting");
    }
  }

  @Test
  void aTakenPortIsNamed() {
    Address taken = Address.parse(hosts.start().address());

    assertThatThrownBy(() -> hosts.start(taken))
        .isInstanceOf(SetupFailure.class)
        .hasMessageContainingAll(taken.toString(), "in use");
  }
}
