package winnow.platform;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import winnow.model.message.Request;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/** All that holds for a loop holds for one that shares a thread with its sockets. */
class SocketLoopTest extends LoopTest {
  private static final EventLoopGroup THREADS =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

  record Echo(long number) implements Request<Echo> {}

  private Hosts.Node peer;

  @AfterAll
  static void stopThreads() {
    var _ = THREADS.shutdownGracefully();
  }

  @Override
  Hosts.Node startNode() {
    peer = hosts.start();
    Hosts.Node plain = hosts.start();
    RealHost host = plain.host();
    Loop loop = host.newLoopOn(THREADS.next(), NioSocketChannel.class, Set.of(peer.address()));
    return new Hosts.Node(host, loop, host.network(loop), plain.address());
  }

  @Test
  void aBusyFiberDoesNotStarveTheSockets() {
    peer.run(() -> peer.network().serve(Echo.class, echo -> echo));

    Echo echoed =
        node.call(
            () -> {
              Promise<Echo> answer = node.network().call(peer.address(), new Echo(7), 60_000);
              while (!answer.isDone()) {
                node.loop().giveWay();
              }
              return answer.await();
            });

    assertThat(echoed).isEqualTo(new Echo(7));
  }

  @Test
  void aCallingLoopIsAnsweredAtOnceWhileThePeersLoopIsStuck() {
    Loop loop = node.host().newCallingLoop("calling");
    var caller = new Hosts.Node(node.host(), loop, node.host().network(loop), node.address());
    peer.run(() -> peer.network().serveAtOnce(Echo.class, echo -> echo));
    Semaphore stuck = new Semaphore(0);
    peer.loop().execute(stuck::acquireUninterruptibly);

    try {
      assertThat(
              caller.call(() -> caller.network().call(peer.address(), new Echo(7), 60_000).await()))
          .isEqualTo(new Echo(7));
    } finally {
      stuck.release();
    }
  }
}
