package winnow.gateway;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import winnow.model.Ids;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/** Asks the partitions of some ids at once, and returns their answers in the order of the ids. */
public final class Scatter {
  /** One partition's part. It may wait, and returns one answer for each id. */
  public interface Question<T> {
    List<T> ask(int partition, long[] ids, int[] positions);
  }

  private Scatter() {}

  /** In a fiber. {@code positions} are where a partition's ids stand in {@code ids}, ascending. */
  public static <T> List<T> ask(Loop loop, int partitions, long[] ids, Question<T> question) {
    Map<Integer, IntArrayList> shares = new TreeMap<>();
    for (int i = 0; i < ids.length; i++) {
      shares.computeIfAbsent(Ids.partition(ids[i], partitions), _ -> new IntArrayList()).add(i);
    }
    List<T> answers = new ArrayList<>(Collections.nCopies(ids.length, null));
    List<Promise<Boolean>> asked = new ArrayList<>();
    shares.forEach(
        (partition, share) -> {
          Promise<Boolean> done = new Promise<>();
          asked.add(done);
          loop.spawn(
              () -> {
                int[] positions = share.toIntArray();
                long[] own = new long[positions.length];
                Arrays.setAll(own, i -> ids[positions[i]]);
                try {
                  List<T> part = question.ask(partition, own, positions);
                  for (int i = 0; i < positions.length; i++) {
                    answers.set(positions[i], part.get(i));
                  }
                  done.complete(true);
                } catch (Unavailable | Refusal e) {
                  done.fail(e);
                }
              });
        });
    Promise.awaitAll(asked);
    return answers;
  }

  /** The same question, asked about at most so many ids at a time. */
  public static <T> Question<T> inPieces(Question<T> question, int most) {
    return (partition, ids, positions) -> {
      List<T> answers = new ArrayList<>(ids.length);
      for (int from = 0; from < ids.length; from += most) {
        int to = Math.min(from + most, ids.length);
        answers.addAll(
            question.ask(
                partition,
                Arrays.copyOfRange(ids, from, to),
                Arrays.copyOfRange(positions, from, to)));
      }
      return answers;
    };
  }
}
