package winnow.platform.security;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import winnow.platform.Folders;
import winnow.platform.JsonFiles;
import winnow.platform.SetupFailure;
import winnow.platform.TrustedPaths;
import winnow.platform.net.Address;

/**
 * The one file that makes a process a member of a cluster.
 *
 * @param nodeKey proves membership in the handshake between nodes
 * @param token the operator's bearer token
 * @param applicationToken a bearer token that can only read and commit
 * @param authority the certificate, in base64, that signs each node's own
 * @param authorityKey its private key, in base64
 */
public record Secret(
    int format,
    String clusterId,
    String nodeKey,
    String token,
    String applicationToken,
    String authority,
    String authorityKey) {

  public static final String FILE = "secret.json";

  /** What clients trust. It is not secret. */
  public static final String AUTHORITY_FILE = "ca.pem";

  private static final int FORMAT = 1;

  /** Makes a new cluster's credentials, as two files in the folder. It never replaces any. */
  public static Secret create(Path folder) {
    Path file = TrustedPaths.require(folder).resolve(FILE);
    if (Folders.exists(file)) {
      throw new SetupFailure(
          file + " exists, and its cluster's data is useless without it. Choose another folder.");
    }
    String clusterId = UUID.randomUUID().toString();
    KeyPair keys = Certificates.newKeys();
    byte[] authority = Certificates.authority(clusterId, keys);
    Base64.Encoder base64 = Base64.getEncoder();
    Secret secret =
        new Secret(
            FORMAT,
            clusterId,
            randomText(),
            randomText(),
            randomText(),
            base64.encodeToString(authority),
            base64.encodeToString(keys.getPrivate().getEncoded()));
    try {
      TrustedPaths.createFolder(folder);
      Path forClients = TrustedPaths.require(folder.resolve(AUTHORITY_FILE));
      Folders.sync(Files.writeString(forClients, Certificates.pem(authority)));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write to " + folder + ": " + e, e);
    }
    JsonFiles.write(file, secret);
    return secret;
  }

  public static Secret read(Path file) {
    if (!Folders.isFile(file)) {
      throw new SetupFailure(
          "there is no secret at "
              + file
              + ". Copy the cluster's there, or make a new cluster's with 'winnow credentials'.");
    }
    Secret secret = JsonFiles.read(TrustedPaths.require(file), Secret.class);
    if (secret.format != FORMAT) {
      throw new SetupFailure(
          "%s is not a secret of format %d, the one that this version reads."
              .formatted(file, FORMAT));
    }
    if (Stream.of(
            secret.clusterId,
            secret.nodeKey,
            secret.token,
            secret.applicationToken,
            secret.authority,
            secret.authorityKey)
        .anyMatch(Strings::isNullOrEmpty)) {
      throw new SetupFailure(
          file + " has a field that is missing or empty. Copy it from another node.");
    }
    return secret;
  }

  /** A bearer token for the status and the metrics alone. */
  public String monitoringToken() {
    return Hashing.hmacSha256(token.getBytes(StandardCharsets.UTF_8))
        .hashString("monitoring", StandardCharsets.UTF_8)
        .toString();
  }

  /** Every token that gateways take. */
  public Map<String, Access> tokens() {
    return Map.of(
        token,
        Access.OPERATOR,
        applicationToken,
        Access.APPLICATION,
        monitoringToken(),
        Access.MONITORING);
  }

  /** Whatever is off loopback speaks TLS, and needs an identity. No setting turns that off. */
  public Optional<Identity> identityFor(Address address, List<String> moreHosts) {
    return address.isLoopback()
        ? Optional.empty()
        : Optional.of(
            identity(
                Stream.concat(Stream.of(address.host()), moreHosts.stream()).distinct().toList()));
  }

  /** A fresh key, and a certificate for these host names or IP addresses. */
  public Identity identity(List<String> hosts) {
    Base64.Decoder base64 = Base64.getDecoder();
    return Certificates.issue(base64.decode(authority), base64.decode(authorityKey), hosts);
  }

  @Override
  public String toString() {
    return "the secret of cluster " + clusterId;
  }

  private static String randomText() {
    byte[] bytes = new byte[24];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
