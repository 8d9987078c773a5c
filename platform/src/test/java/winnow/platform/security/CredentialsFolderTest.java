package winnow.platform.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.Access;
import winnow.platform.JsonFiles;
import winnow.platform.security.CredentialsFolder.Step;

class CredentialsFolderTest {
  private static final List<String> HOSTS = List.of("db.example.com", "192.0.2.5", "2001:DB8::5");

  @TempDir Path folder;
  private Secret first;
  private CredentialsFolder credentials;

  @BeforeEach
  void create() {
    first = Secret.create(folder);
    credentials = new CredentialsFolder(folder);
  }

  @Test
  void aStepThatStopsBeforeItsSecretLeavesFilesThatWorkAndIsTakenAgain() throws IOException {
    credentials.issueToGateways(HOSTS);
    for (Step step : List.of(Step.ACCEPT_NEW, Step.USE_NEW, Step.DROP_OLD)) {
      Secret before = credentials.secret();
      credentials.advance();
      JsonFiles.write(folder.resolve(Secret.FILE), before);
      assertClientsTrustTheGateways();

      credentials.advance();
      assertThat(credentials.step()).isEqualTo(step);
      assertClientsTrustTheGateways();
      Secret after = credentials.secret();
      assertThat(after.fingerprint()).isNotEqualTo(before.fingerprint());
      assertThat(after.tokens()).containsEntry(before.applicationToken(), Access.APPLICATION);
      assertThat(before.tokens()).containsEntry(after.token(), Access.OPERATOR);
    }
    credentials.advance();

    assertThat(credentials.step()).isEqualTo(Step.NONE);
    assertThat(Files.readString(folder.resolve(Secret.FILE)))
        .doesNotContain(first.tokens().keySet())
        .doesNotContain(first.nodeKey(), first.authority(), first.memberKey(), "authorityKey")
        .contains(first.clusterId());
    assertThat(text(Secret.AUTHORITY_FILE)).containsOnlyOnce("BEGIN");
    assertThat(text(CredentialsFolder.KEY_FILE)).doesNotContain(first.authority());
  }

  @Test
  void aSecretOfFormatOneSignsItsOwnCertificatesUntilItIsRotated() throws Exception {
    Authority old = Authority.create();
    Files.delete(folder.resolve(CredentialsFolder.KEY_FILE));
    JsonFiles.write(
        folder.resolve(Secret.FILE),
        Map.of(
            "format",
            1,
            "clusterId",
            "c",
            "nodeKey",
            "n",
            "token",
            "t",
            "applicationToken",
            "a",
            "authority",
            old.certificate(),
            "authorityKey",
            old.key()));
    Secret before = credentials.secret();
    assertThat(shownByGateways().chain()).last().isEqualTo(Certificates.parse(old.certificate()));

    credentials.advance();

    assertThat(text(Secret.FILE)).doesNotContain(old.key());
    assertThat(credentials.secret().tokens()).containsAllEntriesOf(before.tokens());
    credentials
        .secret()
        .identity()
        .own()
        .certificate()
        .verify(before.authorities().getFirst().getPublicKey());
    assertThatThrownBy(this::shownByGateways).hasMessageContaining("--gateways");
    credentials.issueToGateways(HOSTS);
    assertClientsTrustTheGateways();
  }

  @Test
  void aRotationReplacesALostAuthority() throws IOException {
    Files.delete(folder.resolve(CredentialsFolder.KEY_FILE));
    assertThatThrownBy(() -> credentials.issueToGateways(HOSTS))
        .hasMessageContaining("authority's key");

    rotate();

    credentials.issueToGateways(HOSTS);
    assertClientsTrustTheGateways();
  }

  @Test
  void aGatewayRefusesACertificateThatIsStaleOrLacksAName() throws IOException {
    credentials.issueToGateways(HOSTS.subList(0, 2));
    assertThatThrownBy(this::shownByGateways).hasMessageContaining("public-names");

    String stale = text(GatewayCertificate.FILE);
    rotate();
    Files.writeString(folder.resolve(GatewayCertificate.FILE), stale);
    assertThatThrownBy(this::shownByGateways)
        .hasMessageContaining("not from the secret's authority");
    assertThatThrownBy(() -> credentials.issueToGateways(List.of("https://db:7400")))
        .hasMessageContaining("not a host name");
  }

  @Test
  void aCertificateNeedsItsOwnKey() throws IOException {
    credentials.issueToGateways(HOSTS);
    Path withKey = folder.resolve(GatewayCertificate.FILE);
    Path other = folder.resolve(Secret.AUTHORITY_FILE);
    Path cut =
        Files.writeString(folder.resolve("cut"), text(GatewayCertificate.FILE).substring(0, 99));

    assertThatThrownBy(() -> KeyedCertificate.read(other, withKey))
        .hasMessageContaining("another certificate's key");
    assertThatThrownBy(() -> KeyedCertificate.read(other, other))
        .hasMessageContaining("no unencrypted private key");
    assertThatThrownBy(() -> KeyedCertificate.read(cut, withKey)).hasMessageContaining("as PEM");
  }

  @ParameterizedTest
  @ValueSource(strings = {"rsa_keygen_bits:2048", "rsa_pss_keygen_md:sha384"})
  void anRsaPssKeyIsTakenWithOrWithoutParameters(String option)
      throws IOException, InterruptedException {
    String command =
        "openssl req -x509 -newkey rsa-pss -nodes -subj /CN=db -keyout key -out chain -pkeyopt "
            + option;
    Process openssl =
        new ProcessBuilder(command.split(" "))
            .directory(folder.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    assertThat(openssl.waitFor()).isZero();

    assertThat(
            KeyedCertificate.read(folder.resolve("chain"), folder.resolve("key"))
                .key()
                .getAlgorithm())
        .isEqualTo("RSASSA-PSS");
  }

  @Test
  void aWildcardCoversOneLabel() {
    credentials.issueToGateways(List.of("*.example.com"));
    GatewayCertificate certificate = credentials.gatewayCertificate();

    assertThat(List.of("DB.example.com", "*.example.com", "example.com", "a.db.example.com"))
        .filteredOn(host -> certificate.covers(List.of(host)))
        .containsExactly("DB.example.com", "*.example.com");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"db_1.example.com", "db..example.com", "db.example.com.", "db-.example.com"})
  void aNameThatJavaClientsCannotCheckIsNotCertified(String host) {
    assertThatThrownBy(() -> credentials.issueToGateways(List.of(host)))
        .hasMessageContaining("not a host name");
  }

  private void rotate() {
    do {
      credentials.advance();
    } while (credentials.step() != Step.NONE);
  }

  private void assertClientsTrustTheGateways() {
    assertThat(text(Secret.AUTHORITY_FILE))
        .contains(Certificates.pem(List.of(shownByGateways().chain().getLast())));
  }

  private KeyedCertificate shownByGateways() {
    return credentials.gatewayCertificate().load(credentials.secret(), List.of(), HOSTS);
  }

  private String text(String name) {
    return contentOf(folder.resolve(name).toFile());
  }
}
