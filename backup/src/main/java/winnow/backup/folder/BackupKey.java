package winnow.backup.folder;

import com.google.crypto.tink.AccessesPartialKey;
import com.google.crypto.tink.Aead;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.RegistryConfiguration;
import com.google.crypto.tink.aead.AeadConfig;
import com.google.crypto.tink.aead.XAesGcmKey;
import com.google.crypto.tink.aead.XAesGcmParameters;
import com.google.crypto.tink.util.SecretBytes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.platform.SetupFailure;
import winnow.platform.TrustedPaths;

/**
 * Encrypts and authenticates with X-AES-256-GCM. Its random nonces have 192 bits, so one key serves
 * any number of files. Thread-safe.
 */
public final class BackupKey {
  private static final Pattern TEXT = Pattern.compile("\uFEFF?\\s*(\\p{XDigit}{64})\\s*");
  private static final int MOST_FILE_BYTES = 1_024;
  private static final int SALT_BYTES = 12;

  private final Aead aead;

  @AccessesPartialKey
  private BackupKey(byte[] secret) throws GeneralSecurityException {
    AeadConfig.register();
    XAesGcmKey key =
        XAesGcmKey.create(
            XAesGcmParameters.create(XAesGcmParameters.Variant.NO_PREFIX, SALT_BYTES),
            SecretBytes.copyFrom(secret, InsecureSecretKeyAccess.get()),
            null);
    aead =
        KeysetHandle.newBuilder()
            .addEntry(KeysetHandle.importKey(key).withRandomId().makePrimary())
            .build()
            .getPrimitive(RegistryConfiguration.get(), Aead.class);
  }

  public static BackupKey read(Path file) {
    try (InputStream in = Files.newInputStream(TrustedPaths.requireSecret(file))) {
      Matcher text =
          TEXT.matcher(new String(in.readNBytes(MOST_FILE_BYTES), StandardCharsets.UTF_8));
      if (!text.matches()) {
        throw new SetupFailure(
            file
                + " is not a key. It must be UTF-8 text with 64 hexadecimal digits and nothing else,"
                + " as 'openssl rand -hex 32' prints them.");
      }
      return new BackupKey(HexFormat.of().parseHex(text.group(1)));
    } catch (IOException | GeneralSecurityException e) {
      throw new SetupFailure("cannot use the key in " + file + ": " + e, e);
    }
  }

  /** It can be decrypted only with the same {@code context}. */
  byte[] encrypt(byte[] plain, String context) {
    try {
      return aead.encrypt(plain, context.getBytes(StandardCharsets.UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot encrypt: " + e, e);
    }
  }

  byte[] decrypt(byte[] stored, String context) throws GeneralSecurityException {
    return aead.decrypt(stored, context.getBytes(StandardCharsets.UTF_8));
  }
}
