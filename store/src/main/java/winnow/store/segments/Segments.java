package winnow.store.segments;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.replica.Replica;
import winnow.runtime.Disk;
import winnow.runtime.Promise;
import winnow.store.StoreTuning;
import winnow.store.Totals;
import winnow.store.objects.Body;
import winnow.store.repair.Damage;
import winnow.store.segments.SegmentFiles.Span;

/**
 * The bytes of a partition's bodies, appended in arrival order. New ones stay in memory until the
 * next save, which writes and fsyncs them before the rows that name them, so applying the log never
 * waits for a file.
 */
public final class Segments {
  private static final byte[] NO_BYTES = {};

  /** Consecutive bodies that the files may not hold yet. */
  private static final class Tail {
    final long start;
    byte[] bytes = NO_BYTES;
    int size;
    volatile boolean written;

    Tail(long start) {
      this.start = start;
    }

    void add(byte[] body) {
      if (bytes.length - size < body.length) {
        bytes = Arrays.copyOf(bytes, Math.max(size + body.length, size * 2));
      }
      System.arraycopy(body, 0, bytes, size, body.length);
      size += body.length;
    }
  }

  private final Replica replica;
  private final Totals totals;
  private final RegionMap space;
  private final StoreTuning.Reading tuning;
  private final KnownLengths lengths = new KnownLengths();
  private final Supplier<SegmentFiles> opener;
  private final SegmentFiles files;
  private final ArrayDeque<Tail> tails = new ArrayDeque<>();
  private final Set<Promise<?>> running = new LinkedHashSet<>();
  private Promise<Boolean> lastAlone = Promise.of(true);

  public Segments(
      Replica replica, Totals totals, RegionMap space, Damage damage, StoreTuning.Reading tuning) {
    this.tuning = tuning;
    this.space = space;
    this.replica = replica;
    this.totals = totals;
    Disk disk = replica.disk();
    String folder = replica.filesFolder();
    Consumer<String> onDamage =
        why -> {
          damage.noteDamagedFile();
          replica.loop().execute(() -> damage.checkAll(why));
        };
    opener = () -> new SegmentFiles(disk, folder, lengths, onDamage);
    files = opener.get();
    tails.add(new Tail(totals.end));
    dropStrays();
  }

  /** Removes what a crash or a copy left beyond the saved end. */
  private void dropStrays() {
    for (long segment : files.list()) {
      long saved = totals.end - segment * SegmentFiles.SEGMENT_BYTES;
      if (saved <= 0) {
        files.delete(SegmentFiles.filesOf(segment));
      } else if (saved < SegmentFiles.SEGMENT_BYTES && files.size(segment) > saved) {
        files.truncate(segment, saved);
      }
    }
  }

  public Body append(byte[] bytes) {
    if (bytes.length == 0) {
      return Body.EMPTY;
    }
    Body body = new Body(totals.end, bytes.length, Body.checksum(bytes));
    tails.getLast().add(bytes);
    totals.end += bytes.length;
    totals.liveBytes += bytes.length;
    return body;
  }

  /** The address up to which the files hold the bodies. */
  public long written() {
    return tails.stream().filter(tail -> !tail.written).findFirst().orElseThrow().start;
  }

  /** Returns the blocking work that makes all appended bodies durable. */
  public Runnable flush() {
    Tail tail = tails.getLast();
    if (tail.size == 0) {
      return () -> {};
    }
    tails.add(new Tail(totals.end));
    return () -> {
      try (SegmentFiles own = opener.get()) {
        own.append(tail.start, tail.bytes, tail.size);
      }
      tail.written = true;
      replica.loop().execute(() -> tails.remove(tail));
    };
  }

  /** In a fiber: reads bodies that are live at the call. Nothing is checked. */
  public byte[][] read(List<Body> bodies) {
    return read(bodies, true);
  }

  /**
   * In a fiber: like {@link #read}, but opens the files anew. One that is held open still gives its
   * bytes after it has been removed, which proves nothing about the disk.
   */
  public byte[][] readAfresh(List<Body> bodies) {
    return read(bodies, false);
  }

  private byte[][] read(List<Body> bodies, boolean mayUseOpenFiles) {
    byte[][] bytes = new byte[bodies.size()][];
    List<Body> onDisk = new ArrayList<>();
    List<byte[]> blanks = new ArrayList<>();
    long size = 0;
    for (int i = 0; i < bytes.length; i++) {
      Body body = bodies.get(i);
      byte[] inMemory = fromMemory(body);
      bytes[i] = inMemory == null ? new byte[body.size()] : inMemory;
      if (inMemory == null) {
        onDisk.add(body);
        blanks.add(bytes[i]);
        size += body.size();
      }
    }
    List<Span> spans = space.locate(onDisk, blanks);
    boolean onTheLoop =
        mayUseOpenFiles && size <= tuning.inlineBytes() && spans.size() <= tuning.inlineSpans();
    List<Span> left = onTheLoop ? files.readWhileInMemory(spans) : spans;
    if (!left.isEmpty()) {
      readOffLoop(left);
    }
    return bytes;
  }

  private void readOffLoop(List<Span> spans) {
    awaitRunning(
        replica.readOffLoop(
            SegmentFiles.byRead(
                spans.stream().sorted(Comparator.comparingLong(Span::position)).toList()),
            reads -> {
              try (SegmentFiles own = opener.get()) {
                reads.forEach(own::read);
              }
            }));
  }

  /** In a fiber: writes bodies again, wherever they lie now. What has been freed is left out. */
  public void restore(List<Body> bodies, List<byte[]> bytes) {
    alone(
        () -> {
          List<Span> spans = space.locate(bodies, bytes);
          offload(own -> own.write(spans));
          // The repair may have made a file anew, in place of one that is still held open.
          files.close();
        });
  }

  /**
   * In a fiber: runs a repair or a move once earlier ones have ended. Otherwise a move could read
   * damaged bytes, and carry them away from under their repair.
   */
  public void alone(Runnable work) {
    Promise<Boolean> earlier = lastAlone;
    Promise<Boolean> done = new Promise<>();
    lastAlone = done;
    earlier.await();
    try {
      work.run();
    } finally {
      done.complete(true);
    }
  }

  /** The length of a file; 0 if it is missing. */
  public long size(long file) {
    return files.size(file);
  }

  /** The space that a segment's files take, as the file system counts it. */
  public long allocatedBytes(long segment) {
    return LongStream.of(SegmentFiles.filesOf(segment))
        .map(file -> replica.disk().allocatedBytes(path(file)))
        .sum();
  }

  /** Whether the file is shorter than when it was last measured or written. */
  public boolean hasShrunk(long file) {
    return lengths.hasShrunk(file, () -> size(file));
  }

  public String path(long file) {
    return files.path(file);
  }

  /** In a fiber: waits for blocking work on the files. */
  public void offload(Consumer<SegmentFiles> work) {
    call(
        own -> {
          work.accept(own);
          return true;
        });
  }

  /** In a fiber: like {@link #offload}, for work that has a result. */
  public <T> T call(Function<SegmentFiles, T> work) {
    return awaitRunning(
        replica
            .loop()
            .offload(
                () -> {
                  try (SegmentFiles own = opener.get()) {
                    return work.apply(own);
                  }
                }));
  }

  private <T> T awaitRunning(Promise<T> done) {
    running.add(done);
    done.whenDone(() -> running.remove(done));
    return done.await();
  }

  /** In a fiber: waits until no read or repair can still be at a page that is free now. */
  public void awaitOffloaded() {
    List.copyOf(running).forEach(Promise::await);
  }

  /** In a fiber: removes files in which nothing is live. */
  public void delete(long... numbers) {
    files.close(numbers);
    offload(own -> own.delete(numbers));
  }

  public void close() {
    files.close();
  }

  private byte @Nullable [] fromMemory(Body body) {
    if (body.size() == 0) {
      return NO_BYTES;
    }
    for (Tail tail : tails) {
      long offset = body.address() - tail.start;
      if (offset >= 0 && offset < tail.size) {
        return Arrays.copyOfRange(tail.bytes, (int) offset, (int) offset + body.size());
      }
    }
    return null;
  }
}
