package winnow.database.store;

import java.util.zip.CRC32C;

/**
 * A body's range of addresses. {@link Space} says where those lie in the files.
 *
 * @param address never reused, and of no meaning to another copy
 * @param checksum CRC-32C
 */
record Body(long address, int size, int checksum) {
  static final Body EMPTY = new Body(0, 0, 0);

  static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  long end() {
    return address + size;
  }

  boolean matches(byte[] bytes) {
    return bytes.length == size && checksum(bytes) == checksum;
  }
}
