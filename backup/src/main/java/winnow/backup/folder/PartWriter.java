package winnow.backup.folder;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes pieces into numbered parts, in a folder that nobody else writes. Several threads may add
 * at once, and each stores the part that it has filled while the others go on.
 */
public final class PartWriter {
  private record Numbered(int number, Draft draft) {}

  private final BackupFiles files;
  private final String folder;
  private final int first;
  private final SortedMap<Integer, Part> written = new TreeMap<>();
  private Numbered open;

  public PartWriter(BackupFiles files, String folder) {
    this(files, folder, 0);
  }

  PartWriter(BackupFiles files, String folder, int first) {
    this.files = files;
    this.folder = folder;
    this.first = first;
    open = new Numbered(first, new Draft());
  }

  static String nameOf(String folder, int number) {
    return String.format(Locale.ROOT, "%s/%06d", folder, number);
  }

  public void add(Piece piece) {
    Numbered full;
    synchronized (this) {
      open.draft().add(piece);
      if (!open.draft().isFull()) {
        return;
      }
      full = beginNext();
    }
    store(full);
  }

  /** Once nothing is being added: it becomes an {@link IndexedFile}. */
  public void publish() {
    new IndexedFile(files, folder).writeIndex(flush());
  }

  /** Once nothing is being added: makes it all durable, and returns the parts. */
  synchronized List<Part> flush() {
    if (open.draft().bytes() > 0) {
      store(beginNext());
    }
    return List.copyOf(written.values());
  }

  /** Returns whether it had stored any. */
  synchronized boolean deleteItsParts() {
    Set<String> own =
        IntStream.range(first, open.number())
            .mapToObj(number -> nameOf(folder, number))
            .collect(Collectors.toSet());
    if (!own.isEmpty()) {
      files.storage().deleteFiles(folder, name -> own.contains(folder + "/" + name));
    }
    return !own.isEmpty();
  }

  private synchronized Numbered beginNext() {
    Numbered full = open;
    open = new Numbered(full.number() + 1, new Draft());
    return full;
  }

  private void store(Numbered full) {
    String name = nameOf(folder, full.number());
    Part part =
        files.create(name, full.draft()).orElseThrow(() -> files.bad(name, "exists already"));
    synchronized (this) {
      written.put(full.number(), part);
    }
  }
}
