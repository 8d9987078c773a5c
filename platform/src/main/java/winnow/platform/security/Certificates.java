package winnow.platform.security;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import winnow.platform.SetupFailure;

/** The cluster's own certificates and keys, to and from text. */
final class Certificates {
  private Certificates() {}

  static X509Certificate parse(String base64) {
    try {
      return (X509Certificate)
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(Base64.getDecoder().decode(base64)));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new SetupFailure("a certificate in the credentials is damaged: " + e.getMessage(), e);
    }
  }

  static PrivateKey parseKey(String base64) {
    try {
      return KeyFactory.getInstance("EC")
          .generatePrivate(new PKCS8EncodedKeySpec(Base64.getDecoder().decode(base64)));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new SetupFailure("a key in the credentials is damaged: " + e.getMessage(), e);
    }
  }

  static String base64(PrivateKey key) {
    return Base64.getEncoder().encodeToString(key.getEncoded());
  }

  static String base64(X509Certificate certificate) {
    try {
      return Base64.getEncoder().encodeToString(certificate.getEncoded());
    } catch (CertificateEncodingException e) {
      throw new IllegalStateException(e);
    }
  }

  static String pem(PrivateKey key) {
    return pem("PRIVATE KEY", base64(key));
  }

  static String pem(List<X509Certificate> certificates) {
    return certificates.stream()
        .map(each -> pem("CERTIFICATE", base64(each)))
        .collect(Collectors.joining());
  }

  private static String pem(String kind, String base64) {
    return "-----BEGIN %s-----\n%s-----END %s-----\n"
        .formatted(kind, base64.replaceAll(".{1,64}", "$0\n"), kind);
  }
}
