package winnow.backup.folder;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import winnow.backup.storage.BadFile;
import winnow.backup.storage.FolderStorage;
import winnow.backup.storage.Storage;
import winnow.model.Position;
import winnow.model.codec.Codec;
import winnow.model.codec.Malformed;

/**
 * Where a backup is, and how each of its files is laid out. Thread-safe.
 *
 * <p>A file has the signature, the format's version, a byte that says whether it is encrypted, the
 * length of its {@link Cover}, that cover, a CRC-32C of all this, and then its compressed pieces.
 * With a key, the cover and the pieces are encrypted apart, and a plain file is refused.
 */
public record BackupFiles(Storage storage, Optional<BackupKey> key) {
  static final byte[] SIGNATURE = "WINNOW-BACKUP\0".getBytes(StandardCharsets.US_ASCII);
  static final int VERSION = 5;

  /** Each format has the records of the schema whose number is one higher. */
  static final int SCHEMA = VERSION + 1;

  private static final int COVER_AT = SIGNATURE.length + 2 + Integer.BYTES;
  private static final int USUAL_COVER_BYTES = 64 << 10;
  private static final int MOST_COVER_BYTES = 256 << 20;
  private static final String COVER_CONTEXT = "";
  private static final Codec<Cover> COVER = Codec.of(Cover.class);

  /** A folder without a key. */
  public static BackupFiles in(Path folder) {
    return new BackupFiles(new FolderStorage(folder), Optional.empty());
  }

  /** For a name that no other attempt has. It is never 0. */
  public static long newNameKey() {
    return new SecureRandom().nextLong() | 1;
  }

  public BadFile bad(String name, String problem) {
    return new BadFile(storage, name, problem);
  }

  @Override
  public String toString() {
    return storage.describe("");
  }

  /** Empty if another file has the name. */
  Optional<Part> create(String name, Draft draft) {
    return create(name, draft, -1, List.of());
  }

  Optional<Part> create(String name, Draft draft, long next, List<Position> seen) {
    byte[] pieces = encrypt(draft.compress(), name);
    int checksum = checksum(pieces, pieces.length);
    var cover =
        new Cover(name, pieces.length, checksum, draft.bytes(), draft.summary(), next, seen);
    byte[] front = encrypt(COVER.encodeIn(SCHEMA, cover), COVER_CONTEXT);
    ByteBuffer file = ByteBuffer.allocate(COVER_AT + front.length + Integer.BYTES + pieces.length);
    file.put(SIGNATURE).put((byte) VERSION).put((byte) (key.isPresent() ? 1 : 0));
    file.putInt(front.length).put(front);
    file.putInt(checksum(file.array(), file.position())).put(pieces);
    return storage.create(name, file.array())
        ? Optional.of(new Part(cover, file.capacity()))
        : Optional.empty();
  }

  /** Reads and checks only the start of a file. */
  Part readCover(String name) {
    byte[] start = storage.read(name, 0, USUAL_COVER_BYTES);
    int end = piecesAt(name, start);
    Cover cover = cover(name, end <= start.length ? start : storage.read(name, 0, end));
    return new Part(cover, (long) end + cover.storedBytes());
  }

  record Contents(Cover cover, List<Piece> pieces) {}

  Contents read(String name) {
    byte[] file = storage.read(name);
    Cover cover = cover(name, file);
    byte[] pieces = Arrays.copyOfRange(file, piecesAt(name, file), file.length);
    if (pieces.length < cover.storedBytes()) {
      throw bad(name, BadFile.CUT);
    }
    if (pieces.length > cover.storedBytes()
        || checksum(pieces, pieces.length) != cover.checksum()) {
      throw bad(name, "is damaged");
    }
    try {
      return new Contents(cover, Draft.expand(decrypt(name, pieces, name)));
    } catch (IOException | Malformed e) {
      throw bad(name, "is damaged: " + e.getMessage());
    }
  }

  /** The format of a file that begins with these bytes. */
  int versionOf(String name, byte[] start) {
    if (start.length <= SIGNATURE.length
        || !Arrays.equals(start, 0, SIGNATURE.length, SIGNATURE, 0, SIGNATURE.length)) {
      throw bad(name, "is damaged, or is not a file of a backup");
    }
    int version = Byte.toUnsignedInt(start[SIGNATURE.length]);
    if (version < 1 || version > VERSION) {
      throw bad(name, "has format %d, and this version reads %d".formatted(version, VERSION));
    }
    return version;
  }

  /** Anyone could have written a plain file, so one who gives a key must not be given such. */
  void requireKeyIf(boolean isEncrypted, String name) {
    if (isEncrypted && key.isEmpty()) {
      throw bad(name, "is encrypted; give --key-file");
    }
    if (!isEncrypted && key.isPresent()) {
      throw bad(
          name, "is not encrypted, although --key-file was given. A backup cannot gain a key");
    }
  }

  private int piecesAt(String name, byte[] start) {
    versionOf(name, start);
    if (start.length < COVER_AT) {
      throw bad(name, BadFile.CUT);
    }
    int length = ByteBuffer.wrap(start).getInt(COVER_AT - Integer.BYTES);
    if (length < 0 || length > MOST_COVER_BYTES) {
      throw bad(name, "is damaged");
    }
    return COVER_AT + length + Integer.BYTES;
  }

  private Cover cover(String name, byte[] start) {
    int end = piecesAt(name, start) - Integer.BYTES;
    if (start.length < end + Integer.BYTES) {
      throw bad(name, BadFile.CUT + ", or is damaged");
    }
    if (checksum(start, end) != ByteBuffer.wrap(start).getInt(end)) {
      throw bad(name, "is damaged");
    }
    requireKeyIf(start[SIGNATURE.length + 1] != 0, name);
    try {
      byte[] front = decrypt(name, Arrays.copyOfRange(start, COVER_AT, end), COVER_CONTEXT);
      Cover cover = COVER.decodeIn(SCHEMA, front);
      if (!cover.name().equals(name)) {
        throw bad(name, BadFile.FOREIGN);
      }
      return cover;
    } catch (Malformed e) {
      throw bad(name, "is damaged: " + e.getMessage());
    }
  }

  private byte[] encrypt(byte[] plain, String context) {
    return key.map(it -> it.encrypt(plain, context)).orElse(plain);
  }

  private byte[] decrypt(String name, byte[] stored, String context) {
    try {
      return key.isPresent() ? key.get().decrypt(stored, context) : stored;
    } catch (GeneralSecurityException _) {
      throw bad(name, "was written with another key, or has been altered");
    }
  }

  private static int checksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
