package winnow.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.client.WinnowClient;
import winnow.model.Role;
import winnow.platform.net.Address;
import winnow.server.local.ClusterFile;
import winnow.v1.StoredObject;

class FewDescriptorsTest {
  @Test
  void idleConnectionsToBothItsPortsNeitherStopAGatewayNorKeepAClientOut(@TempDir Path folder)
      throws IOException {
    var options =
        TestCluster.smallest()
            .gateways(1)
            .wrappers(
                name -> name.equals("gateway-1") ? List.of("prlimit", "--nofile=1024") : List.of());
    try (TestCluster cluster = TestCluster.throwaway(folder, options);
        Closer sockets = Closer.create()) {
      ClusterFile file = cluster.local().file();
      ClusterFile.Node gateway = file.nodes(Role.GATEWAY).getFirst();
      URI api = URI.create(file.gateways().getFirst());
      for (int i = 0; i < 1_100; i++) {
        sockets.register(new Socket(api.getHost(), api.getPort()));
        sockets.register(new Socket(api.getHost(), Address.parse(gateway.address()).port()));
      }

      try (WinnowClient client = WinnowClient.connect(file.gateways(), file.token())) {
        assertThat(client.read(0).getState()).isEqualTo(StoredObject.State.PRESENT);
      }
      assertThat(Path.of(gateway.log())).content().doesNotContain("Too many open files");
    }
  }

  @Test
  void idleConnectionsToBothItsPortsNeitherStopALedgerMemberNorItsCommits(@TempDir Path folder)
      throws IOException {
    var options =
        TestCluster.smallest()
            .wrappers(
                name -> name.equals("ledger-1") ? List.of("prlimit", "--nofile=1024") : List.of());
    try (TestCluster cluster = TestCluster.throwaway(folder, options);
        Closer sockets = Closer.create()) {
      ClusterFile.Node member = cluster.local().file().nodes(Role.LEDGER).getFirst();
      Address address = Address.parse(member.address());
      Socket oldest = sockets.register(new Socket(address.host(), address.port() + 1));
      for (int i = 0; i < 1_100; i++) {
        sockets.register(new Socket(address.host(), address.port()));
        sockets.register(new Socket(address.host(), address.port() + 1));
      }

      assertThat(Path.of("/proc/" + member.pid() + "/fd").toFile().list()).hasSizeLessThan(900);
      assertThat(oldest.getInputStream().read()).isEqualTo(-1);
      cluster.client().update(edit -> edit.link(0, edit.create(List.of(), ByteString.EMPTY)));
      cluster.awaitHealthy();
      assertThat(Path.of(member.log())).content().doesNotContain("Too many open files");
    }
  }
}
