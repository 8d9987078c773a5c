package winnow.store.objects;

import java.util.zip.CRC32C;
import winnow.store.segments.RegionMap;

/**
 * A body's range of addresses. {@link RegionMap} says where those lie in the files.
 *
 * @param address never reused, and of no meaning to another copy
 * @param checksum CRC-32C
 */
public record Body(long address, int size, int checksum) {
  public static final Body EMPTY = new Body(0, 0, 0);

  /** No body of one byte has this checksum. */
  public static final int CHECKSUM_OF_NO_BYTE = 1;

  public static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  public long end() {
    return address + size;
  }

  public boolean isImportedAsLost() {
    return size == 1 && checksum == CHECKSUM_OF_NO_BYTE;
  }

  public boolean matches(byte[] bytes) {
    return bytes.length == size && checksum(bytes) == checksum;
  }
}
