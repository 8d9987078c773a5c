package winnow.platform.security;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** A node's side of TLS: what it shows, and the only authorities that it trusts. */
public record Identity(KeyedCertificate own, List<X509Certificate> authorities) {

  public KeyManagerFactory keys() {
    return own.keys();
  }

  public TrustManager trustInMembers() {
    return new MemberTrust(trustInGateways());
  }

  /** As a client's: it also checks the host's name. */
  public X509TrustManager trustInGateways() {
    try {
      KeyStore store = KeyedCertificate.emptyStore();
      for (X509Certificate authority : authorities) {
        store.setCertificateEntry("authority-" + store.size(), authority);
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(store);
      return (X509TrustManager) trust.getTrustManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException(e);
    }
  }
}
