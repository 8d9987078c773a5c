package winnow.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.BackupFolder;
import winnow.backup.folder.LogWriter;
import winnow.backup.folder.Piece;
import winnow.backup.folder.Selection;
import winnow.backup.folder.Stretch;
import winnow.backup.folder.StretchFiles;
import winnow.ledger.BackupCalls;
import winnow.model.IdSet;
import winnow.store.BulkCalls;
import winnow.store.objects.OldList;

/** A wide list that is edited all the time, in one file of a backup's log. */
class LoggedListsTest {
  private static final int STEPS = 100;
  private static final int EDITS_A_STEP = 10_000;

  @TempDir Path folder;

  @Test
  void aReaderNeverHoldsMostOfAMillionEdits() {
    BackupFiles files = BackupFiles.in(folder);
    Stretch logged;
    try (BackupFolder backup = BackupFolder.open(files, 1, 1, _ -> {})) {
      backup.beginAnew(new Stretch.Head(1, BackupCalls.Place.NOWHERE, 0, 0), 0);
      LogWriter writer = new LogWriter(files);
      for (int number = 0; number < STEPS; number++) {
        Stretch stretch = backup.catalog().stretches().getLast();
        try (LogWriter.Step step = writer.begin(stretch)) {
          step.add(answer(1 + number * (EDITS_A_STEP + 1L)));
          step.finish(log -> backup.update(stretch, it -> it.logged(it.head(), log)));
        }
      }
      logged = backup.catalog().stretches().getLast();
    }

    List<Integer> held = new ArrayList<>();
    new StretchFiles(files, logged, 1)
        .log(0)
        .read(
            Selection.ALL,
            piece -> {
              if (piece instanceof Piece.Edited edited) {
                held.add(edited.page().versions().size() + edited.edits().size());
              }
            });

    assertThat(held.stream().mapToInt(it -> it).sum()).isEqualTo(STEPS * (EDITS_A_STEP + 1));
    assertThat(held).allMatch(versions -> versions < 300_000);
  }

  /** Its edits add one id and drop it again. */
  private static Piece.Edited answer(long tid) {
    var item = new BulkCalls.Item(7, LongStream.range(100, 200).toArray(), new byte[0]);
    var adding = new OldList.Change(new long[] {1}, new long[0]);
    var dropping = new OldList.Change(new long[0], new long[] {1});
    return new Piece.Edited(
        new Piece.Versions(List.of(new BulkCalls.Version(item, tid, 0)), new IdSet(), 0),
        LongStream.rangeClosed(1, EDITS_A_STEP)
            .mapToObj(i -> new BulkCalls.Edit(0, tid + i, i % 2 == 1 ? adding : dropping))
            .toList());
  }
}
