package winnow.backup.folder;

import com.google.common.cache.CacheBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.store.BulkCalls;

/**
 * Reads one file of the log from its oldest piece on, while it grows. A {@link Piece.Sequel} comes
 * as a page with the list that it edits. After a failure, begin again with a new one.
 */
public final class LogTail {
  private static final int PARTS_AT_ONCE = 4;

  /** More than {@link LoggedLists} keeps, so that a sequel's list is seldom missing. */
  private static final long LIST_BYTES = 128 << 20;

  private final BackupFiles files;
  private final String folder;
  private final Map<Long, BulkCalls.Version> lists;
  private int partsRead;

  public LogTail(BackupFiles files, String folder) {
    this(files, folder, LIST_BYTES);
  }

  public LogTail(BackupFiles files, String folder, long listBytes) {
    this.files = files;
    this.folder = folder;
    lists =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(listBytes)
            .<Long, BulkCalls.Version>weigher((_, list) -> Math.toIntExact(list.item().bytes()))
            .<Long, BulkCalls.Version>build()
            .asMap();
  }

  public String folder() {
    return folder;
  }

  /** Hands over the pieces of the listed parts that it has not read yet. */
  public void readOn(Stretch.LogFile listed, Consumer<Piece> receiver) {
    IntStream.range(partsRead, listed.parts())
        .mapToObj(number -> PartWriter.nameOf(folder, number))
        .gather(Gatherers.mapConcurrent(PARTS_AT_ONCE, files::read))
        .forEachOrdered(
            part -> {
              part.pieces().forEach(piece -> receiver.accept(joined(piece, listed)));
              partsRead++;
            });
  }

  private Piece joined(Piece piece, Stretch.LogFile listed) {
    return switch (piece) {
      case Piece.Versions page -> remembered(new Piece.Edited(page, List.of()));
      case Piece.Edited page -> remembered(page);
      case Piece.Sequel(long id, var edits) -> {
        BulkCalls.Version kept = lists.get(id);
        BulkCalls.Version list =
            kept != null ? kept : readList(id, edits.getFirst().version() - 1, listed);
        var page = new Piece.Versions(List.of(list), new IdSet(), 0);
        yield remembered(new Piece.Edited(page, Sequels.basedOn(0, edits)));
      }
      default -> piece;
    };
  }

  private Piece remembered(Piece.Edited page) {
    for (BulkCalls.Version version : page.through(Long.MAX_VALUE).versions()) {
      if (version.item().refs().length >= LoggedLists.LEAST_REFS) {
        lists.put(version.item().id(), version);
      } else {
        lists.remove(version.item().id());
      }
    }
    return page;
  }

  private BulkCalls.Version readList(long id, long tid, Stretch.LogFile listed) {
    List<BulkCalls.Version> found = new ArrayList<>();
    new LogParts(files, folder, listed)
        .read(
            Selection.ofBlocks(IdSet.of(Ids.block(id))),
            piece ->
                (piece instanceof Piece.Edited edited ? edited.through(tid) : piece)
                    .forEachPage(
                        _ -> true,
                        page ->
                            page.versions().stream()
                                .filter(it -> it.item().id() == id && it.version() <= tid)
                                .forEach(found::add)));
    return found.stream()
        .max(Comparator.comparingLong(BulkCalls.Version::version))
        .orElseThrow(() -> files.bad(folder, "has edits of a list that it lacks"));
  }
}
