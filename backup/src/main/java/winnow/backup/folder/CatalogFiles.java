package winnow.backup.folder;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import winnow.backup.storage.BadFile;
import winnow.backup.storage.StorageFailure;

/**
 * Each change of a catalog is a new generation, and the highest counts. Nothing can be restored
 * without it, so each is stored twice. For one thread at a time.
 *
 * <p>A writer takes the number after the one that it last read or wrote, so of two writers one
 * finds the name taken. A writer that was paused may find it free again, since old generations are
 * deleted. So a write counts only if a listing afterwards shows no higher one.
 */
final class CatalogFiles {
  static final String FOLDER = "contents";

  /** Before format 5 this was the catalog. Now it makes an older program refuse the backup. */
  static final String OLD = "catalog";

  private static final String COPY = "-copy";
  private static final int DIGITS = 12;
  private static final Pattern GENERATION = Pattern.compile("\\d{" + DIGITS + "}(" + COPY + ")?");

  /** What a write that was killed may leave after a file's name. */
  private static final String DRAFT = "(\\.(\\d+\\.|second\\.)?partial)?";

  private final BackupFiles files;
  private final Deletions deletions;

  /** The last that was read or written. A catalog from before format 5 has 0. */
  private long generation;

  private boolean hasWritten;

  /** For reading. */
  CatalogFiles(BackupFiles files) {
    this(files, new Deletions(_ -> {}));
  }

  CatalogFiles(BackupFiles files, Deletions deletions) {
    this.files = files;
    this.deletions = deletions;
  }

  boolean exist() {
    return newest() > 0 || hasOld(OLD) || hasOld(OLD + COPY);
  }

  /** The backup may be running, and delete a generation while it is read. */
  Catalog read(Consumer<String> notes) {
    while (true) {
      generation = newest();
      List<String> flaws = new ArrayList<>();
      try {
        Catalog catalog =
            generation == 0
                ? readEither(OLD, this::readOld, flaws)
                : readEither(nameOf(generation), this::readOne, flaws);
        if (flaws.isEmpty() || newest() == generation) {
          flaws.forEach(notes);
          return catalog;
        }
      } catch (BadFile e) {
        if (newest() == generation) {
          throw e;
        }
      }
    }
  }

  /** Nothing is reported or deleted until both are durable, so either of them will do. */
  void write(Catalog catalog) {
    writeFirst(catalog);
    create(nameOf(generation) + COPY, catalog);
    endWrite();
  }

  /**
   * Gives the room of the copy, and of what a failed write has left, to a catalog that is smaller.
   * The next write brings the copy back.
   */
  void writeOnAFullDisk(Catalog catalog) {
    String first = generation == 0 ? OLD : nameOf(generation);
    // The copy goes only if the first is sound.
    var _ = generation == 0 ? readOld(first) : readOne(first);
    deleteOlder();
    delete(generation == 0 ? "" : FOLDER, first.substring(first.indexOf('/') + 1) + COPY);
    writeFirst(catalog);
    endWrite();
  }

  boolean bothHold(Catalog catalog) {
    try {
      return readOne(nameOf(generation)).equals(catalog)
          && readOne(nameOf(generation) + COPY).equals(catalog);
    } catch (BadFile _) {
      return false;
    }
  }

  private void writeFirst(Catalog catalog) {
    create(nameOf(generation + 1), catalog);
    generation++;
  }

  private void create(String name, Catalog catalog) {
    if (files.create(name, Draft.of(List.of(new Piece.Contents(catalog)))).isEmpty()) {
      throw overtaken();
    }
  }

  private void deleteOlder() {
    if (newest() > generation) {
      throw overtaken();
    }
    Predicate<String> isOwn = Pattern.compile(GENERATION.pattern() + DRAFT).asMatchPredicate();
    deletions.attempt(
        FOLDER,
        () ->
            files
                .storage()
                .deleteFiles(
                    FOLDER,
                    name ->
                        isOwn.test(name)
                            && Long.parseLong(name.substring(0, DIGITS)) < generation));
  }

  /** Deletes the files whose whole names match, and their drafts. */
  private void delete(String folder, String pattern) {
    files.storage().deleteFiles(folder, Pattern.compile(pattern + DRAFT).asMatchPredicate());
  }

  private void endWrite() {
    deleteOlder();
    if (!hasWritten) {
      replaceOld();
      hasWritten = true;
    }
  }

  private void replaceOld() {
    try {
      files.read(OLD);
    } catch (BadFile _) {
      delete("", OLD + "(" + COPY + ")?");
      var _ = files.create(OLD, new Draft());
    }
  }

  private StorageFailure overtaken() {
    return new StorageFailure(
        files + " is in use by another backup, which has written to it since this one last did");
  }

  private Catalog readEither(String name, Function<String, Catalog> reading, List<String> flaws) {
    try {
      return reading.apply(name);
    } catch (BadFile first) {
      try {
        Catalog copy = reading.apply(name + COPY);
        flaws.add(first.getMessage() + ", so its copy is used.");
        return copy;
      } catch (BadFile second) {
        first.addSuppressed(second);
        throw first;
      }
    }
  }

  private Catalog readOne(String name) {
    return catalogIn(name, files.read(name).pieces());
  }

  private Catalog readOld(String name) {
    if (files.versionOf(name, files.storage().read(name)) == BackupFiles.VERSION) {
      throw files.bad(FOLDER, "is missing or empty, and should hold the catalog");
    }
    List<Piece> pieces = new ArrayList<>();
    new OldFile(files, name).read(Selection.ALL, pieces::add);
    return catalogIn(name, pieces);
  }

  private Catalog catalogIn(String name, List<Piece> pieces) {
    if (pieces.size() == 1 && pieces.getFirst() instanceof Piece.Contents(Catalog catalog)) {
      return catalog;
    }
    throw files.bad(name, "is not a backup's catalog");
  }

  private boolean hasOld(String name) {
    return files.storage().size(name).isPresent();
  }

  long newest() {
    return highestOf(files.storage().list(FOLDER).keySet());
  }

  private static long highestOf(Collection<String> names) {
    return names.stream()
        .filter(GENERATION.asMatchPredicate())
        .mapToLong(name -> Long.parseLong(name.substring(0, DIGITS)))
        .max()
        .orElse(0);
  }

  private static String nameOf(long generation) {
    return String.format(Locale.ROOT, "%s/%0" + DIGITS + "d", FOLDER, generation);
  }
}
