package winnow.platform.security;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import winnow.platform.Folders;
import winnow.platform.JsonFiles;
import winnow.platform.SetupFailure;
import winnow.platform.TrustedPaths;

/**
 * The operator's folder of a cluster's credentials, and what each step of a rotation writes there.
 *
 * <p>Nodes whose secrets are one step apart work together, so a step may be taken only when every
 * node runs on the last. A step writes the secret last: until then it has not happened, and it can
 * be taken again.
 */
public final class CredentialsFolder {
  /** Holds the authority's key. No node reads it. */
  public static final String KEY_FILE = "authority.json";

  private static final int FORMAT = 1;

  /** The step of a rotation that the files are at. */
  public enum Step {
    NONE,
    ACCEPT_NEW,
    USE_NEW,
    DROP_OLD
  }

  /**
   * The content of {@link #KEY_FILE}.
   *
   * @param dropping whether some node may still accept the keys that the last step dropped
   */
  record KeyFile(int format, List<Authority> authorities, boolean dropping) {
    private boolean isReadable() {
      return format == FORMAT
          && authorities != null
          && authorities.stream()
              .allMatch(it -> it != null && it.certificate() != null && it.key() != null);
    }
  }

  private final Path folder;
  private final Path secretFile;

  public CredentialsFolder(Path folder) {
    this.folder = folder;
    secretFile = TrustedPaths.require(folder).resolve(Secret.FILE);
  }

  Secret create() {
    if (Folders.exists(secretFile)) {
      throw new SetupFailure(
          secretFile
              + " exists, and its cluster's data is useless without it. Choose another folder.");
    }
    Authority authority = Authority.create();
    Secret secret =
        Secret.of(
            UUID.randomUUID().toString(),
            Secret.Keys.random(authority),
            authority.issueToMembers(),
            null,
            null);
    try {
      TrustedPaths.createFolder(folder);
      Path forClients = TrustedPaths.require(folder.resolve(Secret.AUTHORITY_FILE));
      Folders.sync(Files.writeString(forClients, Certificates.pem(secret.authorities())));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write to " + folder + ": " + e, e);
    }
    keep(List.of(authority), false);
    JsonFiles.write(secretFile, secret);
    return secret;
  }

  public Secret secret() {
    return Secret.read(secretFile);
  }

  public GatewayCertificate gatewayCertificate() {
    return new GatewayCertificate(secretFile);
  }

  /** Writes the gateways' certificate, for just these hosts. */
  public void issueToGateways(List<String> hosts) {
    Secret secret = secret();
    gatewayCertificate().write(authorityOf(secret, secret.used()), hosts);
  }

  public Step step() {
    Secret secret = secret();
    if (secret.next() != null) {
      return Step.ACCEPT_NEW;
    }
    if (secret.previous() != null) {
      return Step.USE_NEW;
    }
    return keyFile().dropping ? Step.DROP_OLD : Step.NONE;
  }

  /** Takes the next step. After the last, it ends the rotation and leaves the secret as it is. */
  public void advance() {
    Secret now = secret();
    switch (step()) {
      case NONE -> acceptNew(now);
      case ACCEPT_NEW -> useNew(now, Objects.requireNonNull(now.next()));
      case USE_NEW -> dropOld(now);
      case DROP_OLD -> keep(keyFile().authorities, false);
    }
  }

  /** It signs nothing with the old authority, so a rotation also replaces a key that was lost. */
  private void acceptNew(Secret now) {
    Authority fresh = Authority.create();
    keep(Stream.concat(find(now, now.used()), Stream.of(fresh)).toList(), false);
    publish(
        Secret.of(
            now.clusterId(), now.used(), now.identity().own(), Secret.Keys.random(fresh), null));
  }

  private void useNew(Secret now, Secret.Keys used) {
    Authority fresh = authorityOf(now, used);
    List<String> hosts = gatewayCertificate().names();
    if (!hosts.isEmpty()) {
      gatewayCertificate().write(fresh, hosts);
    }
    publish(
        Secret.of(now.clusterId(), used, fresh.issueToMembers(), null, /* previous= */ now.used()));
  }

  private void dropOld(Secret now) {
    keep(find(now, now.used()).toList(), true);
    publish(Secret.of(now.clusterId(), now.used(), now.identity().own(), null, null));
  }

  private void publish(Secret secret) {
    Folders.replace(
        folder.resolve(Secret.AUTHORITY_FILE), Certificates.pem(secret.authorities()), "rw-r--r--");
    JsonFiles.write(secretFile, secret);
  }

  private Authority authorityOf(Secret secret, Secret.Keys keys) {
    return find(secret, keys)
        .findAny()
        .orElseThrow(
            () ->
                new SetupFailure(
                    "the authority's key is not in %s. Run this in the folder where the credentials are kept, not in a node's copy."
                        .formatted(folder.resolve(KEY_FILE))));
  }

  private Stream<Authority> find(Secret secret, Secret.Keys keys) {
    return Stream.concat(secret.ownAuthority().stream(), keyFile().authorities.stream())
        .filter(each -> keys.authority().equals(each.certificate()))
        .limit(1);
  }

  private KeyFile keyFile() {
    Path file = folder.resolve(KEY_FILE);
    if (!Folders.exists(file)) {
      return new KeyFile(FORMAT, List.of(), false);
    }
    KeyFile content = JsonFiles.read(TrustedPaths.requireSecret(file), KeyFile.class);
    if (!content.isReadable()) {
      throw new SetupFailure(file + " is damaged, or a later version wrote it.");
    }
    return content;
  }

  private void keep(List<Authority> authorities, boolean dropping) {
    JsonFiles.write(folder.resolve(KEY_FILE), new KeyFile(FORMAT, authorities, dropping));
  }
}
