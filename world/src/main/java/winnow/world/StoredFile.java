package winnow.world;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import winnow.runtime.DataFile;

/** A sparse file. Pages are never changed in place, so copies and the undo map can share them. */
final class StoredFile extends Stored {
  private static final int PAGE = DataFile.PAGE_BYTES;
  private static final int SECTOR = 512;
  private static final byte[] HOLE = new byte[PAGE];

  private final NavigableMap<Long, byte[]> pages = new TreeMap<>();

  /** What each page that changed since the last sync held at that sync. */
  private final NavigableMap<Long, byte[]> synced = new TreeMap<>();

  private final NavigableSet<Long> unreadable = new TreeSet<>();

  private long size;
  private long syncedSize;

  long size() {
    return size;
  }

  void write(long offset, ByteBuffer bytes) {
    long at = offset;
    while (bytes.hasRemaining()) {
      int length = Math.min(bytes.remaining(), PAGE - (int) (at % PAGE));
      byte[] page = length == PAGE ? new byte[PAGE] : readable(at / PAGE).clone();
      unreadable.remove(at / PAGE);
      bytes.get(page, (int) (at % PAGE), length);
      replace(at / PAGE, page);
      at += length;
      size = Math.max(size, at);
    }
  }

  byte[] read(long offset, int length) {
    byte[] bytes = new byte[length];
    for (int done = 0; done < length; ) {
      long at = offset + done;
      int part = Math.min(length - done, PAGE - (int) (at % PAGE));
      System.arraycopy(readable(at / PAGE), (int) (at % PAGE), bytes, done, part);
      done += part;
    }
    return bytes;
  }

  /** As on a real file system, the parts of pages at either end are zeroed and stay allocated. */
  void punch(long offset, long length) {
    if (length <= 0) {
      return;
    }
    long last = (offset + length - 1) / PAGE;
    for (long number : List.copyOf(pages.subMap(offset / PAGE, true, last, true).keySet())) {
      int from = (int) Math.max(0, offset - number * PAGE);
      int to = (int) Math.min(PAGE, offset + length - number * PAGE);
      byte[] page = HOLE;
      if (to - from < PAGE) {
        page = page(number).clone();
        Arrays.fill(page, from, to, (byte) 0);
      } else {
        unreadable.remove(number);
      }
      replace(number, page);
    }
  }

  void truncate(long newSize) {
    punch(newSize, Long.MAX_VALUE / 2);
    size = newSize;
  }

  void sync() {
    synced.clear();
    syncedSize = size;
  }

  void flip(long offset) {
    byte[] page = page(offset / PAGE).clone();
    page[(int) (offset % PAGE)] ^= (byte) 0xFF;
    pages.put(offset / PAGE, page);
  }

  void spoil(long offset) {
    unreadable.add(offset / PAGE);
  }

  /** A seeded offset that is in no hole. */
  OptionalLong anyOffset(RandomGenerator random) {
    if (pages.isEmpty()) {
      return OptionalLong.empty();
    }
    long start = List.copyOf(pages.keySet()).get(random.nextInt(pages.size())) * PAGE;
    return OptionalLong.of(start + random.nextLong(Math.clamp(size - start, 1, PAGE)));
  }

  /** All its bytes, even those of pages that cannot be read. */
  byte[] bytes() {
    byte[] bytes = new byte[Math.toIntExact(Math.ceilDiv(size, PAGE) * PAGE)];
    pages
        .headMap(Math.ceilDiv(size, PAGE))
        .forEach(
            (number, page) ->
                System.arraycopy(
                    page,
                    0,
                    bytes,
                    (int) (number * PAGE),
                    Math.clamp(size - number * PAGE, 0, PAGE)));
    return bytes;
  }

  @Override
  long allocatedBytes() {
    return (long) pages.size() * PAGE;
  }

  @Override
  Stored copy() {
    StoredFile copy = new StoredFile();
    copy.pages.putAll(pages);
    copy.synced.putAll(synced);
    copy.unreadable.addAll(unreadable);
    copy.size = size;
    copy.syncedSize = syncedSize;
    return copy;
  }

  @Override
  void losePower(RandomGenerator random, double keptShare) {
    for (Map.Entry<Long, byte[]> old : List.copyOf(synced.entrySet())) {
      if (random.nextDouble() >= keptShare) {
        boolean torn = keptShare > 0 && random.nextInt(4) == 0;
        replace(
            old.getKey(), torn ? tear(old.getValue(), page(old.getKey()), random) : old.getValue());
      }
    }
    truncate(random.nextDouble() < keptShare ? size : syncedSize);
    sync();
  }

  @Override
  void damage(RandomGenerator random) {
    anyOffset(random).ifPresent(this::flip);
  }

  private static byte[] tear(byte[] old, byte[] recent, RandomGenerator random) {
    byte[] page = old.clone();
    for (int at = 0; at < PAGE; at += SECTOR) {
      if (random.nextBoolean()) {
        System.arraycopy(recent, at, page, at, SECTOR);
      }
    }
    return page;
  }

  private byte[] readable(long number) {
    if (unreadable.contains(number)) {
      throw new MemoryDisk.Failure("Input/output error");
    }
    return page(number);
  }

  private byte[] page(long number) {
    return pages.getOrDefault(number, HOLE);
  }

  @SuppressWarnings("ReferenceEquality") // A written page of zeros is no hole.
  private void replace(long number, byte[] page) {
    synced.putIfAbsent(number, page(number));
    if (page == HOLE) {
      pages.remove(number);
    } else {
      pages.put(number, page);
    }
  }
}
