package winnow.platform.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.platform.SetupFailure;
import winnow.world.Fuzz;

/** A damaged file of credentials works, or is refused in words. */
class CredentialsFuzzTest {
  private static final List<String> HOSTS = List.of("db.example.com", "192.0.2.5");

  @TempDir Path folder;
  private CredentialsFolder credentials;

  @BeforeEach
  void createAndBeginARotation() {
    Secret.create(folder);
    credentials = new CredentialsFolder(folder);
    credentials.issueToGateways(HOSTS);
    credentials.advance();
  }

  @Test
  void theSecret() throws IOException {
    fuzz(
        Secret.FILE,
        () -> {
          Secret secret = credentials.secret();
          assertThat(secret.tokens()).isNotEmpty();
          secret.identity().own().keys();
          secret.identity().trustInMembers();
        });
  }

  @Test
  void theAuthority() throws IOException {
    fuzz(CredentialsFolder.KEY_FILE, () -> credentials.issueToGateways(HOSTS));
  }

  @Test
  void theGatewaysCertificate() throws IOException {
    Secret secret = credentials.secret();
    fuzz(
        GatewayCertificate.FILE,
        () -> credentials.gatewayCertificate().load(secret, HOSTS, HOSTS).keys());
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "{\"certificate\": \"%s\"}"})
  void anAuthorityThatLacksAPart(String entry) throws IOException {
    Files.writeString(
        folder.resolve(CredentialsFolder.KEY_FILE),
        "{\"format\": 1, \"authorities\": [%s]}"
            .formatted(entry.replace("%s", credentials.secret().authority())));

    assertThatThrownBy(() -> credentials.issueToGateways(HOSTS))
        .isInstanceOf(SetupFailure.class)
        .hasMessageContaining("authority.json is damaged");
  }

  @Test
  void anAuthorityWithAnotherKeySignsNothing() {
    var mixed = new Authority(Authority.create().certificate(), Authority.create().key());

    assertThatThrownBy(mixed::issueToMembers)
        .isInstanceOf(SetupFailure.class)
        .hasMessageContaining("authority is damaged");
  }

  @Test
  void aCertificateMayBeginWithAByteOrderMark() throws IOException {
    Path file = folder.resolve(GatewayCertificate.FILE);
    KeyedCertificate plain = KeyedCertificate.read(file, file);

    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"));

    assertThat(KeyedCertificate.read(file, file)).isEqualTo(plain);
  }

  private void fuzz(String name, Runnable use) throws IOException {
    Path file = folder.resolve(name);
    int refused =
        Fuzz.refusals(
            Files.readAllBytes(file),
            200,
            SetupFailure.class,
            bytes -> {
              try {
                Files.write(file, bytes);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
              use.run();
            });
    assertThat(refused).isPositive();
  }
}
