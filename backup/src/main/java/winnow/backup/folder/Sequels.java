package winnow.backup.folder;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import winnow.store.BulkCalls;

/** Takes a log file's pieces, newest first, and joins each {@link Piece.Sequel} to its page. */
final class Sequels implements Consumer<Piece> {
  private final LongPredicate wanted;
  private final Consumer<Piece> receiver;

  /** By object, newest first: the edits whose page has not come yet. */
  private final Map<Long, List<BulkCalls.Edit>> waiting = new HashMap<>();

  /** The sequels of objects that are not wanted are handed over as they are. */
  Sequels(LongPredicate wanted, Consumer<Piece> receiver) {
    this.wanted = wanted;
    this.receiver = receiver;
  }

  @Override
  public void accept(Piece piece) {
    switch (piece) {
      case Piece.Sequel(long id, var edits) when wanted.test(id) ->
          waiting.computeIfAbsent(id, _ -> new ArrayList<>()).addAll(edits.reversed());
      case Piece.Versions page when !waiting.isEmpty() -> join(page, List.of());
      case Piece.Edited(var page, var edits) -> join(page, edits);
      default -> receiver.accept(piece);
    }
  }

  void requireAllJoined(BackupFiles files, String name) {
    if (!waiting.isEmpty()) {
      throw files.bad(name, "has edits of a list that it lacks");
    }
  }

  private void join(Piece.Versions page, List<BulkCalls.Edit> own) {
    List<BulkCalls.Edit> edits = new ArrayList<>(own);
    for (int base = page.versions().size() - 1; base >= 0; base--) {
      List<BulkCalls.Edit> later = waiting.remove(page.versions().get(base).item().id());
      if (later != null) {
        edits.addAll(basedOn(base, later.reversed()));
      }
    }
    receiver.accept(new Piece.Edited(page, edits));
  }

  static List<BulkCalls.Edit> basedOn(int base, List<BulkCalls.Edit> edits) {
    return edits.stream().map(it -> new BulkCalls.Edit(base, it.version(), it.change())).toList();
  }
}
