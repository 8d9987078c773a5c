package winnow.backup.reach;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.function.LongConsumer;
import winnow.transfer.TransferFailure;

/**
 * Objects' references and sizes in a nameless temporary file, so that a graph need not fit in the
 * heap. For one thread at a time: add every object, then call {@link #index}, then look objects up.
 *
 * <p>The file is 64-bit words. Each object has its id, its body's size, its count of references and
 * those references. A hash table of the objects' positions follows, in which 0 marks a free slot. A
 * later entry of the same id has the negated position of the one before it in place of a size.
 */
public final class ScratchGraph implements AutoCloseable {
  private static final int SIZE = 1;
  private static final int COUNT = 2;
  private static final int REFS = 3;

  private final FileChannel file;
  private final Arena mapping = Arena.ofShared();
  private final ByteBuffer unwritten = ByteBuffer.allocate(1 << 16).order(ByteOrder.nativeOrder());
  private MemorySegment words = MemorySegment.NULL;
  private long length;
  private long objects;
  private long table;

  public ScratchGraph() {
    try {
      file =
          FileChannel.open(
              Files.createTempFile("winnow-import-", ".graph"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw failure(e);
    }
    // No object may stand at position 0.
    append(0);
  }

  /** An id that comes again gets more references, and keeps its first size. */
  public void add(long id, long[] refs, int bodyBytes) {
    append(id);
    append(bodyBytes);
    append(refs.length);
    for (long ref : refs) {
      append(ref);
    }
    objects++;
  }

  public void index() {
    table = length;
    // Written and not only mapped, so that a full disk is an error here and not a crash later.
    for (long slot = 0; slot <= 2 * objects; slot++) {
      append(0);
    }
    flush();
    try {
      words = file.map(FileChannel.MapMode.READ_WRITE, 0, length * Long.BYTES, mapping);
    } catch (IOException e) {
      throw failure(e);
    }
    for (long at = 1; at < table; at += REFS + word(at + COUNT)) {
      long slot = slotOf(word(at));
      if (word(slot) != 0) {
        words.setAtIndex(JAVA_LONG, at + SIZE, -word(slot));
      }
      words.setAtIndex(JAVA_LONG, slot, at);
    }
  }

  /** Visits an object's references, and returns the size of its body. */
  public long visit(long id, LongConsumer reference) {
    long at = word(slotOf(id));
    for (; at > 0; at = -word(at + SIZE)) {
      for (long i = 0; i < word(at + COUNT); i++) {
        reference.accept(word(at + REFS + i));
      }
    }
    return -at;
  }

  @Override
  public void close() {
    mapping.close();
    try {
      file.close();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** Where the id's position is, or else the free slot where it belongs. */
  private long slotOf(long id) {
    long slot = table + Math.unsignedMultiplyHigh(HashCommon.murmurHash3(id), length - table);
    while (word(slot) != 0 && word(word(slot)) != id) {
      slot = slot + 1 == length ? table : slot + 1;
    }
    return slot;
  }

  private long word(long position) {
    return words.getAtIndex(JAVA_LONG, position);
  }

  private void append(long word) {
    if (!unwritten.hasRemaining()) {
      flush();
    }
    unwritten.putLong(word);
    length++;
  }

  private void flush() {
    try {
      for (unwritten.flip(); unwritten.hasRemaining(); ) {
        file.write(unwritten);
      }
      unwritten.clear();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private static TransferFailure failure(IOException cause) {
    return new TransferFailure(
        "cannot keep the file's references in %s: %s. Name another folder with WINNOW_JAVA_OPTS=-Djava.io.tmpdir=FOLDER"
            .formatted(System.getProperty("java.io.tmpdir"), cause));
  }
}
