package winnow.platform.security;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import winnow.platform.SetupFailure;

/**
 * A cluster's certificate authority, with both parts in base64. What it signs does not expire, so
 * that no jump of a clock can cut a node off.
 */
public record Authority(String certificate, String key) {
  private static final Instant ALWAYS = Instant.EPOCH;
  private static final Instant NEVER = Instant.parse("9999-12-31T23:59:59Z");

  /** Each has its own name, since clients trust two of them during a rotation. */
  public static Authority create() {
    X500Principal name = new X500Principal("CN=Winnow authority " + UUID.randomUUID());
    try {
      KeyPair keys = newKeys();
      X509Certificate own =
          sign(
              draft(name, name, keys)
                  .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                  .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
              keys.getPrivate());
      return new Authority(Certificates.base64(own), Certificates.base64(keys.getPrivate()));
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Its name is no host's, so a client never takes a node that shows it for a gateway. */
  KeyedCertificate issueToMembers() {
    return issue(
        "CN=Winnow node",
        List.of("member.winnow.invalid"),
        KeyPurposeId.id_kp_serverAuth,
        KeyPurposeId.id_kp_clientAuth);
  }

  /** It can only serve, so nodes never take it for a member's. */
  KeyedCertificate issueToGateways(List<String> hosts) {
    return issue("CN=Winnow gateway", hosts, KeyPurposeId.id_kp_serverAuth);
  }

  private KeyedCertificate issue(String subject, List<String> hosts, KeyPurposeId... purposes) {
    GeneralName[] names = hosts.stream().map(Authority::name).toArray(GeneralName[]::new);
    X509Certificate own = Certificates.parse(certificate);
    try {
      KeyPair keys = newKeys();
      X509Certificate issued =
          sign(
              draft(own.getSubjectX500Principal(), new X500Principal(subject), keys)
                  .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                  .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                  .addExtension(
                      Extension.authorityKeyIdentifier,
                      false,
                      new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(own.getPublicKey())),
              Certificates.parseKey(key));
      // A damaged key still signs, and every node would then refuse what it signed.
      issued.verify(own.getPublicKey());
      return new KeyedCertificate(keys.getPrivate(), List.of(issued, own));
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new SetupFailure("the cluster's authority is damaged: " + e.getMessage(), e);
    }
  }

  @Override
  public String toString() {
    return "a cluster's authority";
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  private static GeneralName name(String host) {
    return new GeneralName(
        InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, KeyPair keys)
      throws GeneralSecurityException, IOException {
    BigInteger serial = new BigInteger(127, new SecureRandom());
    return new JcaX509v3CertificateBuilder(
            issuer, serial, Date.from(ALWAYS), Date.from(NEVER), subject, keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException, OperatorCreationException {
    return new JcaX509CertificateConverter()
        .getCertificate(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
  }
}
