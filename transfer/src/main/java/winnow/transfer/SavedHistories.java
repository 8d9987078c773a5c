package winnow.transfer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import winnow.replica.partition.generation.SavedCopy;
import winnow.runtime.Damaged;
import winnow.runtime.Disk;

/**
 * Sorts stopped stores' copies by the history that they followed. After the ledger has gone back,
 * some may be ahead of it while others have gone on with it, and no snapshot has parts of both.
 */
final class SavedHistories {
  private SavedHistories() {}

  /**
   * The copies of the one history that has every partition. Copies of any other are reported.
   *
   * @param all newest first, as is the result
   */
  static List<SavedCopy> chooseOne(
      List<SavedCopy> all, List<Disk> stores, Consumer<Damaged> onPassedOver) {
    List<List<SavedCopy>> histories = historiesOf(all);
    if (histories.size() <= 1) {
      return all;
    }
    List<List<SavedCopy>> whole =
        histories.stream().filter(history -> partitionsIn(history) == partitionsIn(all)).toList();
    if (whole.size() != 1) {
      throw new TransferFailure(
          "these stores followed different histories of the ledger, or stopped too many elections apart to tell. In the order given, "
              + histories.stream()
                  .map(history -> describe(history, stores))
                  .collect(Collectors.joining("; "))
              + ". Give only the folders of the history that you want");
    }
    histories.stream()
        .filter(history -> !whole.contains(history))
        .forEach(
            history ->
                onPassedOver.accept(
                    new Damaged(
                        "in the order given, "
                            + describe(history, stores)
                            + ", which is another history and lacks some partitions")));
    return whole.getFirst();
  }

  /** Whether some history of these copies, newest first, holds one TID in all their partitions. */
  static boolean shareASnapshot(List<SavedCopy> all) {
    return historiesOf(all).stream()
        .anyMatch(history -> partitionsIn(holdersOfLastCommonTid(history)) == partitionsIn(all));
  }

  private static List<SavedCopy> holdersOfLastCommonTid(List<SavedCopy> history) {
    long tid =
        Collections.min(
            history.stream()
                .collect(Collectors.toMap(SavedCopy::partition, SavedCopy::position, Math::max))
                .values());
    return history.stream().filter(copy -> copy.holds(tid)).toList();
  }

  private static List<List<SavedCopy>> historiesOf(List<SavedCopy> all) {
    List<List<SavedCopy>> histories = new ArrayList<>();
    for (SavedCopy copy : all) {
      if (histories.stream().noneMatch(history -> history.getFirst().continues(copy))) {
        histories.add(all.stream().filter(copy::continues).toList());
      }
    }
    return histories;
  }

  private static long partitionsIn(List<SavedCopy> copies) {
    return copies.stream().map(SavedCopy::partition).distinct().count();
  }

  private static String describe(List<SavedCopy> history, List<Disk> stores) {
    List<Integer> folders =
        IntStream.rangeClosed(1, stores.size())
            .filter(n -> history.stream().anyMatch(copy -> copy.disk().equals(stores.get(n - 1))))
            .boxed()
            .toList();
    return "folders %s lead to TID %d".formatted(folders, history.getFirst().position());
  }
}
