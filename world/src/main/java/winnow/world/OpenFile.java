package winnow.world;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.runtime.DataFile;
import winnow.runtime.Keys;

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
    pages(offset, bytes.remaining()).forEach(handle::noteWritten);
    file.write(offset, bytes);
  }

  @Override
  public byte[] read(long offset, int length) {
    handle.beforeRead();
    pages(offset, length).forEach(handle::noteRead);
    return file.read(offset, length);
  }

  @Override
  public byte @Nullable [] readIfInMemory(long offset, int length) {
    try {
      return pages(offset, length).allMatch(handle::isInMemory) ? read(offset, length) : null;
    } catch (UncheckedIOException _) {
      return null;
    }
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

  private static Stream<byte[]> pages(long offset, int length) {
    return LongStream.range(offset / PAGE_BYTES, Math.ceilDiv(offset + length, PAGE_BYTES))
        .mapToObj(page -> Keys.of('p', page));
  }
}
