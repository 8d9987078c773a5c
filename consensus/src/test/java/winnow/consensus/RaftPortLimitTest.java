package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import org.apache.ratis.thirdparty.io.grpc.ConnectivityState;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftPortLimitTest {
  @Test
  void connectionsThatNeverFinishTheHandshakeMakeWayAndOneThatDidStays(@TempDir Path root)
      throws IOException {
    try (Members members = Members.started(root, 3);
        Closer sockets = Closer.create()) {
      HostAndPort port =
          RatisConsensus.Settings.raftAddress(members.addresses.get(members.follower()));
      ManagedChannel peer =
          NettyChannelBuilder.forAddress(port.getHost(), port.getPort()).usePlaintext().build();
      sockets.register(peer::shutdownNow);
      members.await("the handshake", () -> peer.getState(true) == ConnectivityState.READY);
      members.commit("before the flood");

      Socket oldest = sockets.register(new Socket(port.getHost(), port.getPort()));
      oldest.setSoTimeout(30_000);
      for (int i = 0; i < 1_100; i++) {
        sockets.register(new Socket(port.getHost(), port.getPort()));
      }

      oldest.getInputStream().readAllBytes();
      members.commit("after the flood");
      members.awaitAgreement();
      assertThat(peer.getState(false)).isEqualTo(ConnectivityState.READY);
    }
  }
}
