package winnow.platform.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.codec.Codec;
import winnow.platform.Hosts;
import winnow.platform.RealHost;
import winnow.platform.security.CredentialsFolder;
import winnow.platform.security.Identity;
import winnow.platform.security.Secret;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;

class MembersOnlyTest extends Calls {
  @Test
  void aNodeOfAnotherClusterIsRefused() {
    Hosts.Node stranger = start(Secret.create(folder.resolve("other")), Optional.empty());

    assertThatThrownBy(() -> echo(stranger, echoing(hosts.start()).address(), "?"))
        .hasMessageContaining("different clusters");
  }

  @Test
  void theClustersIdWithoutItsKeyGetsNothingInEitherDirection() {
    Hosts.Node member = echoing(hosts.start());
    Hosts.Node stranger =
        echoing(
            start(
                new Secret(
                    1,
                    hosts.secret.clusterId(),
                    "a wrong key",
                    "",
                    "",
                    "",
                    "",
                    null,
                    null,
                    null,
                    null,
                    null),
                Optional.empty()));

    assertThatThrownBy(() -> echo(stranger, member.address(), "?"))
        .hasMessageContaining("same secret");
    assertThatThrownBy(() -> echo(member, stranger.address(), "?"))
        .hasMessageContaining("same secret");
  }

  @Test
  void aVisitorWithTheSecretMayCall() {
    String node = echoing(hosts.start()).address();

    try (RealHost host =
        RealHost.visitor(
            hosts.secret, List.of(Address.parse(node)), 1, (_, e) -> hosts.fatal.add(e))) {
      Loop loop = host.newLoop("tool");
      assertThat(echo(new Hosts.Node(host, loop, host.network(loop), ""), node, "hello"))
          .isEqualTo("hello");
    }
  }

  @Test
  void anotherProtocolVersionIsToldSo() throws IOException {
    byte[] hello =
        Codec.of(Handshake.Step.class)
            .encode(
                new Handshake.Hello(Handshake.VERSION + 1, hosts.secret.clusterId(), new byte[32]));

    try (Socket socket = connect(hosts.start())) {
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      out.writeInt(hello.length);
      out.write(hello);

      assertThat(socket.getInputStream().readAllBytes()).asString().contains("protocol version");
    }
  }

  @Test
  void anHttpClientAtTheWrongPortIsDroppedAndTheNodeLives() throws IOException {
    Hosts.Node node = echoing(hosts.start());

    try (Socket socket = connect(node)) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    }

    assertThat(echo(hosts.start(), node.address(), "alive")).isEqualTo("alive");
  }

  @Test
  void connectionsThatNeverBeginTheHandshakeMakeWayForMembers() throws IOException {
    long neverMs = 3_600_000;
    var settings =
        new Transport.Settings(Hosts.freeAddress(), hosts.secret, Optional.empty(), neverMs);
    Hosts.Node node = echoing(hosts.start(settings));

    try (Closer sockets = Closer.create()) {
      Socket oldest = sockets.register(connect(node));
      oldest.setSoTimeout(30_000);
      for (int i = 0; i < 1_024; i++) {
        sockets.register(connect(node));
      }

      assertThat(oldest.getInputStream().read()).isEqualTo(-1);
      assertThat(echo(hosts.start(), node.address(), "alive")).isEqualTo("alive");
    }
  }

  @Test
  void withTlsNothingOnTheWireIsReadable() throws IOException {
    Hosts.Node caller = start(hosts.secret, Optional.of(hosts.secret.identity()));
    Hosts.Node callee = echoing(start(hosts.secret, Optional.of(hosts.secret.identity())));
    String text = "a confidential draft ".repeat(20_000);

    try (Middlebox box = new Middlebox(callee.address())) {
      assertThat(echo(caller, box.address(), text)).isEqualTo(text);
      assertThat(box.seen.toString(StandardCharsets.ISO_8859_1))
          .hasSizeGreaterThan(text.length())
          .doesNotContain("confidential", hosts.secret.clusterId());
    }
  }

  @Test
  void tlsRefusesACallerWhoseCertificateIsFromAnotherAuthority() {
    Identity own = hosts.secret.identity();
    Identity foreign = Secret.create(folder.resolve("other")).identity();
    Hosts.Node callee = echoing(start(hosts.secret, Optional.of(own)));

    assertThatThrownBy(() -> echo(start(hosts.secret, Optional.of(foreign)), callee.address(), "?"))
        .isInstanceOf(Unavailable.class);
    assertThatThrownBy(() -> echo(hosts.start(), callee.address(), "?"))
        .isInstanceOf(Unavailable.class);
  }

  @Test
  void tlsRefusesTheGatewaysCertificateOnEitherSide() {
    CredentialsFolder credentials = new CredentialsFolder(folder.resolve("other"));
    Secret secret = Secret.create(folder.resolve("other"));
    credentials.issueToGateways(List.of("127.0.0.1"));
    Identity ofGateways =
        new Identity(
            credentials.gatewayCertificate().load(secret, List.of(), List.of()),
            secret.identity().authorities());
    Hosts.Node member = echoing(start(secret, Optional.of(secret.identity())));
    Hosts.Node other = echoing(start(secret, Optional.of(ofGateways)));

    assertThatThrownBy(() -> echo(member, other.address(), "?"))
        .hasMessageContaining("same secret");
    assertThatThrownBy(() -> echo(other, member.address(), "?")).isInstanceOf(Unavailable.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesWorkTogetherOneStepOfARotationApartButNotAWholeOne(boolean tls) {
    Secret.create(folder.resolve("other"));
    CredentialsFolder credentials = new CredentialsFolder(folder.resolve("other"));
    List<Hosts.Node> atStep = new ArrayList<>();
    for (int step = 0; step <= 3; step++) {
      Secret secret = credentials.secret();
      atStep.add(echoing(start(secret, Optional.of(secret.identity()).filter(_ -> tls))));
      credentials.advance();
    }

    for (int step = 1; step <= 3; step++) {
      assertThat(echo(atStep.get(step), atStep.get(step - 1).address(), "back")).isEqualTo("back");
      assertThat(echo(atStep.get(step - 1), atStep.get(step).address(), "on")).isEqualTo("on");
    }
    assertThatThrownBy(() -> echo(atStep.getFirst(), atStep.getLast().address(), "?"))
        .hasMessageContaining("missed a rotation");
    assertThatThrownBy(() -> echo(atStep.getLast(), atStep.getFirst().address(), "?"))
        .hasMessageContaining("missed a rotation");
  }

  private Hosts.Node start(Secret secret, Optional<Identity> identity) {
    return hosts.start(new Transport.Settings(Hosts.freeAddress(), secret, identity, 1000));
  }

  private static Socket connect(Hosts.Node node) throws IOException {
    Address address = Address.parse(node.address());
    return new Socket(address.resolve(), address.port());
  }
}
