package winnow.platform.security;

import com.google.common.net.InetAddresses;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import winnow.platform.SetupFailure;

/** Makes X.509 certificates. They do not expire, so that no jump of a clock can cut a node off. */
final class Certificates {
  private static final Instant ALWAYS = Instant.EPOCH;
  private static final Instant NEVER = Instant.parse("9999-12-31T23:59:59Z");

  private Certificates() {}

  static KeyPair newKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  static byte[] authority(String clusterId, KeyPair keys) {
    X500Principal name = new X500Principal("CN=Winnow cluster " + clusterId);
    try {
      return sign(
          draft(name, name, keys)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
          keys.getPrivate());
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException(e);
    }
  }

  static Identity issue(byte[] authorityBytes, byte[] authorityKey, List<String> hosts) {
    KeyPair keys = newKeys();
    GeneralName[] names = hosts.stream().map(Certificates::name).toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    try {
      X509Certificate authority = parse(authorityBytes);
      byte[] certificate =
          sign(
              draft(authority.getSubjectX500Principal(), new X500Principal("CN=Winnow node"), keys)
                  .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                  .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                  .addExtension(
                      Extension.authorityKeyIdentifier,
                      false,
                      new JcaX509ExtensionUtils()
                          .createAuthorityKeyIdentifier(authority.getPublicKey())),
              KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(authorityKey)));
      return new Identity(keys.getPrivate(), parse(certificate), authority);
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new SetupFailure("the authority in the secret is damaged: " + e.getMessage(), e);
    }
  }

  static String pem(byte[] certificate) {
    return "-----BEGIN CERTIFICATE-----\n"
        + Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(certificate)
        + "\n-----END CERTIFICATE-----\n";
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

  private static byte[] sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws IOException, OperatorCreationException {
    return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)).getEncoded();
  }

  private static X509Certificate parse(byte[] bytes) throws GeneralSecurityException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(bytes));
  }
}
