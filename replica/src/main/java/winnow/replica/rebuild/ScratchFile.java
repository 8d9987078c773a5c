package winnow.replica.rebuild;

import java.nio.ByteBuffer;
import winnow.runtime.DataFile;

/** A build's scratch file. A write that the disk has no room for ends the build, not the node. */
public record ScratchFile(DataFile file, BuildRoom room) implements DataFile {
  @Override
  public void write(long offset, ByteBuffer bytes) {
    room.spendOrRefuse(bytes.remaining(), () -> file.write(offset, bytes));
  }

  @Override
  public long size() {
    return file.size();
  }

  @Override
  public byte[] read(long offset, int length) {
    return file.read(offset, length);
  }

  @Override
  public void punch(long offset, long length) {
    file.punch(offset, length);
  }

  @Override
  public void truncate(long size) {
    file.truncate(size);
  }

  @Override
  public void sync() {
    file.sync();
  }

  @Override
  public void close() {
    file.close();
  }
}
