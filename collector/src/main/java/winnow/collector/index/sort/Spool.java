package winnow.collector.index.sort;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.zip.CRC32C;
import winnow.runtime.Damaged;
import winnow.runtime.DataFile;

/** A queue of byte arrays that wait in a scratch file, which several may share. It blocks. */
public final class Spool {
  private record Frame(long offset, int length, long checksum) {}

  private final DataFile file;
  private final ArrayDeque<Frame> frames = new ArrayDeque<>();

  public Spool(DataFile file) {
    this.file = file;
  }

  public boolean isEmpty() {
    return frames.isEmpty();
  }

  public void add(byte[] bytes) {
    long offset = file.size();
    file.write(offset, ByteBuffer.wrap(bytes));
    frames.add(new Frame(offset, bytes.length, checksum(bytes)));
  }

  public byte[] remove() {
    Frame frame = frames.remove();
    byte[] bytes = file.read(frame.offset(), frame.length());
    if (checksum(bytes) != frame.checksum()) {
      throw new Damaged("the build's scratch file has changed at byte " + frame.offset());
    }
    return bytes;
  }

  private static long checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return crc.getValue();
  }
}
