package winnow.testkit.measure;

import static java.util.concurrent.CompletableFuture.runAsync;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import winnow.testkit.Parallel;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.graph.Bodies;

/**
 * Follows marked bodies on the nodes' disks, knowing nothing of their file formats. It finds each
 * copy by its mark, and counts the bytes in a page as returned once the file is gone, or the whole
 * page reads as a hole does, or it has been filled with something else. Unlike {@code du}, this is
 * not drowned by the writes that go on.
 */
public final class Cohort {
  private static final int PAGE = 4_096;
  private static final int CHUNK = 1 << 20;
  private static final int SEARCHERS = 4;
  private static final byte[] HOLE = new byte[PAGE];
  private static final Duration POLL = Duration.ofMillis(500);

  /** A store keeps new bodies in memory until its next save. */
  private static final Duration SAVED_WITHIN = Duration.ofSeconds(30);

  /** The cohort's bytes in a page, and how the page began and ended when they were found. */
  private record Held(int bytes, long first, long last) {
    static Held in(byte[] page, int bytes) {
      ByteBuffer view = ByteBuffer.wrap(page);
      return new Held(bytes, view.getLong(0), view.getLong(PAGE - Long.BYTES));
    }

    /** A store may punch a page and fill it again between two looks. */
    boolean isGoneFrom(byte[] page) {
      Held now = in(page, bytes);
      return Arrays.equals(page, HOLE) || (now.first != first && now.last != last);
    }
  }

  private final List<Path> folders;
  private final String mark;
  private final Map<Path, Map<Long, Held>> bytesByPage = new ConcurrentHashMap<>();
  private final LongAdder marksFound = new LongAdder();
  private final long total;

  /** The whole is what is found in {@code stores}; a copy anywhere in {@code folders} is kept. */
  public Cohort(long mark, List<Path> stores, List<Path> folders) {
    this.folders = folders;
    this.mark = latin(ByteBuffer.allocate(Long.BYTES).putLong(mark).array(), Long.BYTES);
    Time.await(
        SAVED_WITHIN,
        () -> "no marked body was found in " + stores,
        () -> {
          search(stores);
          return held() > 0;
        });
    total = held();
  }

  /** Finds the marked bodies, in a pass over the files of a cluster on this machine. */
  public static Cohort on(TestCluster cluster, long mark) {
    return new Cohort(
        mark,
        cluster.nodes("store").stream().map(TestCluster.Node::folder).toList(),
        cluster.nodes().stream().map(TestCluster.Node::folder).toList());
  }

  /**
   * Waits until 90% of the bytes are back, and gives that instant; nothing if the deadline comes
   * first. A fresh search confirms it, since copies may have moved.
   */
  public OptionalLong awaitReturn(long deadline) {
    while (deadline - System.nanoTime() > 0) {
      if (returned() >= 0.9) {
        long seen = System.nanoTime();
        if (searchAndCount() >= 0.9) {
          return OptionalLong.of(seen);
        }
      }
      Time.sleep(POLL);
    }
    return OptionalLong.empty();
  }

  /** The share of the bytes that is back, after a fresh search. */
  public double searchAndCount() {
    search(folders);
    return returned();
  }

  /** Whether a fresh search finds the start of any body, whether or not its page is in use. */
  public boolean isAnyMarkLeft() {
    marksFound.reset();
    search(folders);
    return marksFound.sum() > 0;
  }

  private double returned() {
    return 1 - (double) held() / total;
  }

  private long held() {
    bytesByPage.entrySet().removeIf(file -> !dropGone(file.getKey(), file.getValue()));
    return bytesByPage.values().stream()
        .mapToLong(pages -> pages.values().stream().mapToLong(Held::bytes).sum())
        .sum();
  }

  private static boolean dropGone(Path path, Map<Long, Held> pages) {
    return reading(
        path,
        file -> {
          for (long number : List.copyOf(pages.keySet())) {
            byte[] page = page(file, number);
            pages.computeIfPresent(number, (_, held) -> held.isGoneFrom(page) ? null : held);
          }
        });
  }

  private static byte[] page(RandomAccessFile file, long number) throws IOException {
    var page = new byte[PAGE];
    file.seek(number * PAGE);
    var _ = file.read(page);
    return page;
  }

  private void search(List<Path> roots) {
    List<Path> files = roots.stream().flatMap(root -> files(root).stream()).toList();
    // On virtual threads a search would keep the editors from their carriers, and count as latency.
    try (ExecutorService threads = Executors.newFixedThreadPool(SEARCHERS)) {
      files.stream()
          .map(path -> runAsync(() -> reading(path, file -> search(path, file)), threads))
          .toList()
          .forEach(Parallel::join);
    }
  }

  private void search(Path path, RandomAccessFile file) throws IOException {
    var found = new Long2IntOpenHashMap();
    var chunk = new byte[(int) Math.min(CHUNK, file.length()) + Bodies.MARK_BYTES];
    for (long base = 0; base < file.length(); base += CHUNK) {
      file.seek(base);
      int length = Math.max(0, file.read(chunk));
      String text = latin(chunk, length);
      int limit = Math.min(CHUNK - 1, length - Bodies.MARK_BYTES);
      for (int at = text.indexOf(mark); at >= 0 && at <= limit; at = text.indexOf(mark, at + 1)) {
        marksFound.increment();
        long end =
            Math.min(file.length(), base + at + ByteBuffer.wrap(chunk).getInt(at + Long.BYTES));
        for (long from = base + at; from < end; from = (from / PAGE + 1) * PAGE) {
          found.addTo(from / PAGE, (int) Math.min(end - from, PAGE - from % PAGE));
        }
      }
    }
    // The tail of a body whose first page is punched has no mark, so earlier finds are kept.
    for (long number : found.keySet()) {
      byte[] page = page(file, number);
      Map<Long, Held> known = bytesByPage.computeIfAbsent(path, _ -> new HashMap<>());
      Held before = known.get(number);
      int kept = before == null || before.isGoneFrom(page) ? 0 : before.bytes();
      known.put(number, Held.in(page, Math.max(kept, found.get(number))));
    }
  }

  private static String latin(byte[] bytes, int length) {
    return new String(bytes, 0, length, StandardCharsets.ISO_8859_1);
  }

  private interface Reader {
    void read(RandomAccessFile file) throws IOException;
  }

  /** False if the file is gone. */
  private static boolean reading(Path path, Reader reader) {
    try (var file = new RandomAccessFile(path.toFile(), "r")) {
      reader.read(file);
      return true;
    } catch (IOException e) {
      if (e instanceof FileNotFoundException && Files.notExists(path)) {
        return false;
      }
      throw new UncheckedIOException(e);
    }
  }

  /** Files come and go meanwhile, which {@link Files#walk} does not survive. */
  private static List<Path> files(Path folder) {
    var files = new ArrayList<Path>();
    for (var child : Objects.requireNonNullElse(folder.toFile().listFiles(), new File[0])) {
      files.addAll(child.isFile() ? List.of(child.toPath()) : files(child.toPath()));
    }
    return files;
  }
}
