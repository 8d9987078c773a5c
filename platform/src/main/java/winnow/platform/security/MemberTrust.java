package winnow.platform.security;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * Accepts a peer that shows the members' certificate, on whatever host. That is the only one which
 * an authority signs for use by a caller, so both ends of a connection are checked as callers.
 */
final class MemberTrust extends X509ExtendedTrustManager {
  private final X509TrustManager authorities;

  MemberTrust(X509TrustManager authorities) {
    this.authorities = authorities;
  }

  // Connections report only a failure's root cause, so this one must have none.
  private void requireMember(X509Certificate[] chain, String type) throws CertificateException {
    try {
      authorities.checkClientTrusted(chain, type);
    } catch (CertificateException e) {
      CertificateException refusal = new CertificateException(Secret.MISMATCH);
      refusal.addSuppressed(e);
      throw refusal;
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    requireMember(chain, type);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    requireMember(chain, type);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    requireMember(chain, type);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    requireMember(chain, type);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    requireMember(chain, type);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    requireMember(chain, type);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return authorities.getAcceptedIssuers();
  }
}
