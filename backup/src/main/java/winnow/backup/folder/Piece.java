package winnow.backup.folder;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import winnow.model.IdSet;
import winnow.model.Position;
import winnow.model.codec.Since;
import winnow.model.codec.Tag;
import winnow.store.BulkCalls;
import winnow.store.objects.OldList;

/** What a backup's files hold. A change here changes the backup's format. */
public sealed interface Piece {
  /** Hands over every version that it has of the wanted objects, and perhaps others. */
  default void forEachPage(LongPredicate wanted, Consumer<Versions> receiver) {
    if (this instanceof Versions page) {
      receiver.accept(page);
    }
  }

  /**
   * Came first in every {@link OldFile}: its path in the folder, which no other backup's file has.
   */
  @Tag(0)
  record Label(String name) implements Piece {}

  /**
   * @param lost those whose body was damaged in every copy, and is empty here
   * @param next in a scan, the id at which it goes on, or -1
   */
  @Tag(1)
  record Versions(List<BulkCalls.Version> versions, IdSet lost, long next) implements Piece {
    public boolean isLost(BulkCalls.Version version) {
      return version.isLost(versions, lost);
    }
  }

  /**
   * A page of the log, with more versions that are given as edits of those in it. So a list that is
   * edited often is stored once for each page, and no page needs another.
   */
  @Tag(6)
  record Edited(Versions page, List<BulkCalls.Edit> edits) implements Piece {
    /** The page, with each version replaced by the last that its edits make by the TID. */
    public Versions through(long tid) {
      List<BulkCalls.Version> versions = new ArrayList<>(page.versions());
      edits.stream()
          .filter(edit -> edit.version() <= tid)
          .collect(Collectors.groupingBy(BulkCalls.Edit::base))
          .forEach((base, own) -> versions.set(base, after(versions.get(base), own)));
      return new Versions(versions, page.lost(), page.next());
    }

    @Override
    public void forEachPage(LongPredicate wanted, Consumer<Versions> receiver) {
      receiver.accept(page);
      List<BulkCalls.Version> newest = new ArrayList<>(page.versions());
      for (BulkCalls.Edit edit : edits) {
        if (wanted.test(newest.get(edit.base()).item().id())) {
          newest.set(edit.base(), after(newest.get(edit.base()), List.of(edit)));
          receiver.accept(new Versions(List.of(newest.get(edit.base())), new IdSet(), 0));
        }
      }
    }

    private static BulkCalls.Version after(BulkCalls.Version base, List<BulkCalls.Edit> edits) {
      long[] refs =
          OldList.Change.applyAll(
              base.item().refs(), edits.stream().map(BulkCalls.Edit::change).toList());
      return new BulkCalls.Version(
          new BulkCalls.Item(base.item().id(), refs, base.item().body()),
          edits.getLast().version(),
          base.checksum());
    }
  }

  /**
   * Further edits of the object's last version in the same file of the log. Their {@code base}
   * means nothing. {@link Sequels} adds them to that version's page.
   */
  @Tag(101)
  @Since(5)
  record Sequel(long id, List<BulkCalls.Edit> edits) implements Piece {}

  /** Reclaimed ids. The states above the TID {@code after} need none of them. */
  @Tag(2)
  record Reclaimed(long after, IdSet ids) implements Piece {}

  /** Comes last in each step of the log, which then has every commit through this TID. */
  @Tag(103)
  @Since(6)
  record StepEnd(long through) implements Piece {}

  /** Came last in an {@link OldFile} that is not of the log. */
  @Tag(3)
  record End() implements Piece {}

  @Tag(4)
  record Contents(Catalog catalog) implements Piece {}

  /** Marked where an {@link OldFile} was synced. Readers pass over it. */
  @Tag(5)
  record Synced() implements Piece {}

  /** One entry in the index of an {@link IndexedFile}. */
  @Tag(102)
  @Since(6)
  record Indexed(Part part) implements Piece {}

  /** Before format 5, an assistant left this for the backup. */
  @Tag(100)
  record Seen(List<Position> bounds) implements Piece {}
}
