package winnow.platform.security;

import com.google.common.base.Ascii;
import com.google.common.net.InetAddresses;
import java.nio.file.Path;
import java.security.cert.CertificateParsingException;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SNIHostName;
import winnow.platform.Folders;
import winnow.platform.SetupFailure;

/** The file beside the secret with what gateways show to clients, from the cluster's authority. */
public final class GatewayCertificate {
  public static final String FILE = "gateway.pem";

  private static final String ADVICE =
      "Run 'winnow credentials --dir DIR --gateways HOST,...' where the credentials are kept, and copy its "
          + FILE
          + " here.";

  private final Path file;

  public GatewayCertificate(Path secretFile) {
    file = secretFile.resolveSibling(FILE);
  }

  /**
   * What a gateway on these hosts shows. With a secret of format 1 and no file, it signs its own.
   */
  public KeyedCertificate load(Secret secret, List<String> hosts, List<String> publicNames) {
    if (!Folders.exists(file)) {
      return secret
          .ownAuthority()
          .orElseThrow(
              () ->
                  new SetupFailure(
                      "a gateway off loopback needs the setting 'certificate', or %s. %s"
                          .formatted(file, ADVICE)))
          .issueToGateways(Stream.concat(hosts.stream(), publicNames.stream()).distinct().toList());
    }
    KeyedCertificate found = KeyedCertificate.read(file, file);
    if (!secret.authorities().contains(found.chain().getLast())) {
      throw new SetupFailure(
          file
              + " is not from the secret's authority. Copy both from where the credentials are kept.");
    }
    if (!covers(publicNames)) {
      throw new SetupFailure(
          "%s names %s, and not all of the public-names %s. %s"
              .formatted(file, names(), publicNames, ADVICE));
    }
    return found;
  }

  public boolean covers(List<String> hosts) {
    return canonical(hosts).stream().allMatch(this::covers);
  }

  private boolean covers(String host) {
    List<String> names = names();
    return names.contains(host)
        || (!InetAddresses.isInetAddress(host) && names.contains(host.replaceFirst("[^.]+", "*")));
  }

  /** Empty if there is no file. */
  public List<String> names() {
    if (!Folders.exists(file)) {
      return List.of();
    }
    try {
      var names = KeyedCertificate.read(file, file).certificate().getSubjectAlternativeNames();
      return names == null
          ? List.of()
          : canonical(names.stream().map(name -> name.get(1).toString()).toList());
    } catch (CertificateParsingException e) {
      throw new SetupFailure(file + " is damaged. " + ADVICE, e);
    }
  }

  void write(Authority authority, List<String> hosts) {
    // A name that it already has may be in use by other clients, and must survive a rotation.
    canonical(hosts).stream()
        .filter(host -> !covers(host))
        .forEach(GatewayCertificate::requireJavaTakes);
    KeyedCertificate issued = authority.issueToGateways(canonical(hosts));
    Folders.replace(
        file, Certificates.pem(issued.chain()) + Certificates.pem(issued.key()), "rw-------");
  }

  private static void requireJavaTakes(String host) {
    try {
      if (!InetAddresses.isInetAddress(host)) {
        var _ = new SNIHostName(host.replace('*', 'a'));
      }
    } catch (IllegalArgumentException e) {
      throw new SetupFailure(
          "'%s' is not a host name that Java clients can verify: %s."
              .formatted(host, e.getMessage()),
          e);
    }
  }

  /** One spelling of each host. Refuses what a certificate cannot name. */
  public static List<String> canonical(List<String> hosts) {
    return hosts.stream().map(host -> canonical(host.strip())).distinct().toList();
  }

  private static String canonical(String host) {
    if (InetAddresses.isInetAddress(host)) {
      return InetAddresses.toAddrString(InetAddresses.forString(host));
    }
    if (!host.matches("(\\*\\.)?[A-Za-z0-9_][A-Za-z0-9_.-]{0,252}")) {
      throw new SetupFailure("'" + host + "' is not a host name or an IP address. Give no port.");
    }
    return Ascii.toLowerCase(host);
  }
}
