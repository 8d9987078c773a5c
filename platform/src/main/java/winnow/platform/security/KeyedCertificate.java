package winnow.platform.security;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.security.spec.MGF1ParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.PSSParameterSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.KeyManagerFactory;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import winnow.platform.Folders;
import winnow.platform.SetupFailure;
import winnow.platform.TrustedPaths;

/** A private key and its certificate, which is followed by those that signed it. */
public record KeyedCertificate(PrivateKey key, List<X509Certificate> chain) {

  /** Reads two PEM files, which may be the same one. */
  public static KeyedCertificate read(Path chainFile, Path keyFile) {
    List<?> inChain = entries(chainFile);
    List<?> inKey = keyFile.equals(chainFile) ? inChain : entries(keyFile);
    try {
      List<X509Certificate> chain = new ArrayList<>();
      for (var each : find(chainFile, inChain, X509CertificateHolder.class, "certificate")) {
        chain.add(new JcaX509CertificateConverter().getCertificate(each));
      }
      PublicKey shown = chain.getFirst().getPublicKey();
      byte[] encoded =
          find(keyFile, inKey, PrivateKeyInfo.class, "unencrypted private key")
              .getFirst()
              .getEncoded();
      PrivateKey key =
          KeyFactory.getInstance(shown.getAlgorithm())
              .generatePrivate(new PKCS8EncodedKeySpec(encoded));
      requirePair(key, shown);
      TrustedPaths.requireSecret(keyFile);
      return new KeyedCertificate(key, chain);
    } catch (GeneralSecurityException | IOException e) {
      throw new SetupFailure(
          "the key in %s does not go with the first certificate in %s: %s"
              .formatted(keyFile, chainFile, e.getMessage()),
          e);
    }
  }

  X509Certificate certificate() {
    return chain.getFirst();
  }

  public KeyManagerFactory keys() {
    try {
      KeyStore store = emptyStore();
      store.setKeyEntry("own", key, new char[0], chain.toArray(Certificate[]::new));
      KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
      keys.init(store, new char[0]);
      return keys;
    } catch (GeneralSecurityException | IOException e) {
      throw new SetupFailure("cannot use " + this + ": " + e.getMessage(), e);
    }
  }

  @Override
  public String toString() {
    return "the certificate of " + certificate().getSubjectX500Principal();
  }

  static KeyStore emptyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    return store;
  }

  /** Otherwise the gateway would start, and every client's handshake would fail. */
  private static void requirePair(PrivateKey key, PublicKey shown) throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "RSA" -> "SHA256withRSA";
              case "EC" -> "SHA256withECDSA";
              default -> key.getAlgorithm();
            });
    if (key.getAlgorithm().equals("RSASSA-PSS") && key instanceof RSAKey rsa) {
      signature.setParameter(
          Objects.requireNonNullElse(
              rsa.getParams(),
              new PSSParameterSpec("SHA-256", "MGF1", MGF1ParameterSpec.SHA256, 32, 1)));
    }
    signature.initSign(key);
    signature.update((byte) 1);
    byte[] signed = signature.sign();
    signature.initVerify(shown);
    signature.update((byte) 1);
    if (!signature.verify(signed)) {
      throw new GeneralSecurityException("it is another certificate's key");
    }
  }

  private static List<?> entries(Path file) {
    if (!Folders.isFile(file)) {
      throw new SetupFailure("there is no file " + file + ".");
    }
    List<Object> found = new ArrayList<>();
    try (PEMParser pem = new PEMParser(new StringReader(textOf(file)))) {
      for (Object read = pem.readObject(); read != null; read = pem.readObject()) {
        found.add(read instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : read);
      }
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      throw new SetupFailure("cannot read " + file + " as PEM: " + e, e);
    }
    return found;
  }

  /** The parser would pass over an entry that follows a byte order mark. */
  private static String textOf(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(TrustedPaths.require(file));
    return new String(bytes, StandardCharsets.UTF_8).replace("\uFEFF", "");
  }

  private static <T> List<T> find(Path file, List<?> entries, Class<T> type, String what) {
    List<T> found = entries.stream().filter(type::isInstance).map(type::cast).toList();
    if (found.isEmpty()) {
      throw new SetupFailure(file + " has no " + what + " in PEM form.");
    }
    return found;
  }
}
