package winnow.world;

import java.nio.ByteBuffer;
import winnow.runtime.DataFile;

/** A program's use of a file. */
record OpenFile(StoredFile file, Handle handle) implements DataFile {
  @Override
  public long size() {
    handle.check();
    return file.size();
  }

  @Override
  public void write(long offset, ByteBuffer bytes) {
    handle.step(bytes.remaining());
    file.write(offset, bytes);
  }

  @Override
  public byte[] read(long offset, int length) {
    handle.beforeRead();
    return file.read(offset, length);
  }

  @Override
  public void punch(long offset, long length) {
    handle.step(0);
    file.punch(offset, length);
  }

  @Override
  public void truncate(long size) {
    handle.step(0);
    file.truncate(size);
  }

  @Override
  public void sync() {
    handle.step(0);
    file.sync();
  }

  @Override
  public void close() {
    handle.close();
  }
}
