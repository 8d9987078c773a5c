package winnow.platform.security;

import com.google.common.base.Strings;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.model.Access;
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
 * @param authority the certificate that signed the members' and the gateways', in base64
 * @param memberCertificate what every node shows in TLS; with its key, absent from format 1
 * @param authorityKey only in format 1, where each node signs its own certificates
 * @param next accepted, but not yet used, in the first step of a rotation
 * @param previous no longer used, but still accepted, in the second step
 */
public record Secret(
    int format,
    String clusterId,
    String nodeKey,
    String token,
    String applicationToken,
    String monitoringToken,
    String authority,
    @Nullable String memberCertificate,
    @Nullable String memberKey,
    @Nullable String authorityKey,
    @Nullable Keys next,
    @Nullable Keys previous) {

  public static final String FILE = "secret.json";

  /** What clients trust. It is not secret. */
  public static final String AUTHORITY_FILE = "ca.pem";

  /** Why a connection between nodes is refused. */
  public static final String MISMATCH =
      "the two do not have the same secret; one that missed a rotation needs the current secret.json";

  private static final int FORMAT = 2;

  /** All that one rotation replaces. */
  public record Keys(String nodeKey, String authority, Map<Access, String> tokens) {
    static Keys random(Authority authority) {
      Map<Access, String> tokens = new EnumMap<>(Access.class);
      Access.SHARED.forEach(access -> tokens.put(access, randomText()));
      return new Keys(randomText(), authority.certificate(), tokens);
    }

    String token(Access access) {
      return tokens == null ? "" : tokens.getOrDefault(access, "");
    }

    private Stream<String> parts() {
      return Stream.concat(Stream.of(nodeKey, authority), Access.SHARED.stream().map(this::token));
    }

    @Override
    public String toString() {
      return "a cluster's keys";
    }
  }

  /** Format 1 has no monitoring token, so every reader derives the same one. */
  public Secret {
    if (format == 1 && !Strings.isNullOrEmpty(token)) {
      monitoringToken =
          Hashing.hmacSha256(token.getBytes(StandardCharsets.UTF_8))
              .hashString("monitoring", StandardCharsets.UTF_8)
              .toString();
    }
  }

  /** Makes a new cluster's credentials in the folder. It never replaces any. */
  public static Secret create(Path folder) {
    return new CredentialsFolder(folder).create();
  }

  static Secret of(
      String clusterId,
      Keys used,
      KeyedCertificate member,
      @Nullable Keys next,
      @Nullable Keys previous) {
    return new Secret(
        FORMAT,
        clusterId,
        used.nodeKey,
        used.token(Access.OPERATOR),
        used.token(Access.APPLICATION),
        used.token(Access.MONITORING),
        used.authority,
        Certificates.base64(member.certificate()),
        Certificates.base64(member.key()),
        null,
        next,
        previous);
  }

  public static Secret read(Path file) {
    if (!Folders.isFile(file)) {
      throw new SetupFailure(
          "there is no secret at "
              + file
              + ". Copy the cluster's there, or make a new cluster's with 'winnow credentials'.");
    }
    Secret secret = JsonFiles.read(TrustedPaths.requireSecret(file), Secret.class);
    if (secret.format < 1 || secret.format > FORMAT) {
      throw new SetupFailure(
          "%s is not a secret of formats 1 to %d, those that this version reads."
              .formatted(file, FORMAT));
    }
    if (!secret.isWhole()) {
      throw new SetupFailure(
          file + " has a field that is missing or empty. Copy it from another node.");
    }
    return secret;
  }

  private boolean isWhole() {
    Stream<@Nullable String> own =
        format == 1
            ? Stream.of(clusterId, authorityKey)
            : Stream.of(clusterId, memberCertificate, memberKey);
    return own.noneMatch(Strings::isNullOrEmpty)
        && accepted().stream().flatMap(Keys::parts).noneMatch(Strings::isNullOrEmpty);
  }

  Keys used() {
    Map<Access, String> tokens = new EnumMap<>(Access.class);
    tokens.put(Access.OPERATOR, token);
    tokens.put(Access.APPLICATION, applicationToken);
    tokens.put(Access.MONITORING, monitoringToken);
    return new Keys(nodeKey, authority, tokens);
  }

  /** The keys in use and, during a rotation, the others. */
  public List<Keys> accepted() {
    return Stream.of(used(), next, previous).filter(Objects::nonNull).toList();
  }

  /** Every token that gateways take. */
  public Map<String, Access> tokens() {
    Map<String, Access> all = new HashMap<>();
    for (Keys keys : accepted()) {
      Access.SHARED.forEach(access -> all.put(keys.token(access), access));
    }
    return all;
  }

  /** Differs for each step of each rotation, and gives nothing away. A double holds it exactly. */
  public long fingerprint() {
    Hasher hasher = Hashing.sha256().newHasher();
    accepted().stream().flatMap(Keys::parts).forEach(hasher::putUnencodedChars);
    return hasher.hash().asLong() >>> 16;
  }

  /** Whatever is off loopback speaks TLS, and needs an identity. No setting turns that off. */
  public Optional<Identity> identityFor(Address address) {
    return address.isLoopback() ? Optional.empty() : Optional.of(identity());
  }

  public Identity identity() {
    KeyedCertificate own =
        memberKey == null || memberCertificate == null
            ? ownAuthority().orElseThrow().issueToMembers()
            : new KeyedCertificate(
                Certificates.parseKey(memberKey), List.of(Certificates.parse(memberCertificate)));
    return new Identity(own, authorities());
  }

  List<X509Certificate> authorities() {
    return accepted().stream().map(keys -> Certificates.parse(keys.authority)).toList();
  }

  /** Whether the certificate is from the authority that this rotation replaces. */
  public boolean isRetiring(KeyedCertificate certificate) {
    return previous != null && certificate.chain().contains(Certificates.parse(previous.authority));
  }

  /** Present in format 1. */
  Optional<Authority> ownAuthority() {
    return Optional.ofNullable(authorityKey).map(key -> new Authority(authority, key));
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
