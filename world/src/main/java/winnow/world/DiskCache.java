package winnow.world;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/**
 * What a machine has of its disk in memory. At first that is everything, and no read takes time.
 * After an eviction, the first read of each row and of each page is a miss.
 */
public final class DiskCache {
  private record Part(String path, ByteBuffer key) {}

  private final Set<Part> held = new HashSet<>();
  private long missNanos;
  private long owedNanos;
  private long misses;
  private long missesOnLoops;
  private long seeks;

  /** Forgets everything. From now on a miss stops its thread for so long. */
  public void evict(long missMicros) {
    held.clear();
    seeks = 0;
    missNanos = missMicros * Scheduler.MICRO;
  }

  public long misses() {
    return misses;
  }

  /** Those that have stopped a loop, and not offloaded work. */
  public long missesOnLoops() {
    return missesOnLoops;
  }

  /** The look-ups and scans that offloaded work has begun in tables since the eviction. */
  public long seeks() {
    return seeks;
  }

  void noteSeek() {
    seeks++;
  }

  boolean isCold() {
    return missNanos > 0;
  }

  boolean has(String path, byte[] key) {
    return !isCold() || held.contains(new Part(path, ByteBuffer.wrap(key)));
  }

  /** Returns whether it was missing. */
  boolean hold(String path, byte[] key) {
    return isCold() && held.add(new Part(path, ByteBuffer.wrap(key.clone())));
  }

  void read(String path, byte[] key, boolean onALoop) {
    if (hold(path, key)) {
      owedNanos += missNanos;
      misses++;
      missesOnLoops += onALoop ? 1 : 0;
    }
  }

  /** How long the misses since the last call take. */
  long takeOwedNanos() {
    long owed = owedNanos;
    owedNanos = 0;
    return owed;
  }
}
