package winnow.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class SocketThreadsTest {
  @Test
  void aPortIsFreeAfterACloseThatCameInTheMiddleOfATask() throws IOException, InterruptedException {
    SocketThreads threads = new SocketThreads(1, Thread.ofPlatform().daemon().factory());
    Channel listener =
        new ServerBootstrap()
            .group(threads.group())
            .channel(NioServerSocketChannel.class)
            .childHandler(new ChannelInboundHandlerAdapter())
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel();
    threads.own(listener);
    var address = listener.localAddress();
    Thread closer = new Thread(threads::close);
    var busy = new CountDownLatch(1);
    listener
        .eventLoop()
        .execute(
            () -> {
              busy.countDown();
              while (closer.getState() != Thread.State.WAITING) {
                Thread.onSpinWait();
              }
            });

    busy.await();
    closer.start();
    closer.join();

    assertThat(listener.isOpen()).isFalse();
    try (ServerSocket again = new ServerSocket()) {
      again.bind(address);
    }
  }
}
