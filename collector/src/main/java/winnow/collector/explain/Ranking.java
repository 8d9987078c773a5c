package winnow.collector.explain;

import com.google.common.collect.Comparators;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import winnow.collector.explain.Questions.Load;
import winnow.model.IdSet;
import winnow.model.log.JudgeRecord.Size;
import winnow.model.message.ExplainCalls.Cursor;
import winnow.model.message.ExplainCalls.Selection;
import winnow.model.message.ExplainCalls.Sort;
import winnow.model.message.ExplainCalls.Totals;

/**
 * The commits from a preview's cursor on: those of its page, and one more if there is another.
 *
 * <p>Every partition can list its commits by objects and by time, so those orders need only the
 * first few of each. For bytes, or for some commits alone, the partitions weigh what they have.
 *
 * @param isWhole false if commits were left unexamined
 * @param isFinal false if a commit's place may change as its bytes are added up
 * @param totals of all pages, if the ranking has had to find them
 * @param oldest as in a {@link winnow.model.message.ExplainCalls.Pending}
 */
record Ranking(
    List<Ranked> commits, boolean isWhole, boolean isFinal, Optional<Totals> totals, IdSet oldest) {
  /** From all partitions together. */
  private static final int MOST_WEIGHED = 100_000;

  record Ranked(Size size, Cursor place) {}

  /** In a fiber. */
  static Ranking of(Selection selection, TrashReader trash) {
    if (selection.sort() == Sort.BYTES || !selection.only().isEmpty()) {
      return weighed(selection, trash);
    }
    int most = selection.commits() + 1;
    List<Questions.Listed> lists =
        trash.askAll(
            (to, asOf) ->
                selection.sort() == Sort.TIME
                    ? new Questions.ListNewest(
                        to, asOf, selection.since(), selection.after().commit(), most)
                    : new Questions.ListDetaches(
                        to, asOf, selection.since(), selection.after(), most));
    Stream<Ranked> ranked =
        lists.stream()
            .flatMap(list -> list.sizes().stream())
            .distinct()
            .map(size -> new Ranked(size, selection.sort().placeOf(size, 0)));
    return new Ranking(next(ranked, selection), true, true, Optional.empty(), new IdSet());
  }

  private static Ranking weighed(Selection selection, TrashReader trash) {
    long objects = Math.ceilDiv(selection.candidates(), trash.partitions());
    int most = Math.ceilDiv(MOST_WEIGHED, trash.partitions());
    List<Questions.Weighed> answers =
        trash.askAll(
            (to, asOf) ->
                new Questions.Weigh(to, asOf, selection.since(), selection.only(), objects, most));
    Map<Long, Load> loads = new TreeMap<>();
    answers.stream()
        .flatMap(answer -> answer.loads().stream())
        .forEach(load -> loads.merge(load.size().commit(), load, Load::plus));
    Stream<Ranked> ranked =
        loads.values().stream()
            .map(
                it ->
                    new Ranked(it.size(), selection.sort().placeOf(it.size(), it.left().bytes())));
    IdSet oldest = new IdSet();
    answers.forEach(answer -> oldest.addAll(answer.oldest()));
    return new Ranking(
        next(ranked, selection),
        answers.stream().allMatch(Questions.Weighed::isWhole),
        selection.sort() != Sort.BYTES || answers.stream().allMatch(Questions.Weighed::isFinal),
        selection.only().isEmpty()
            ? Optional.empty()
            : Optional.of(
                loads.values().stream().map(Load::left).reduce(Totals.NONE, Totals::plus)),
        oldest);
  }

  private static List<Ranked> next(Stream<Ranked> all, Selection selection) {
    return all.filter(it -> it.place().compareTo(selection.after()) > 0)
        .collect(Comparators.least(selection.commits() + 1, Comparator.comparing(Ranked::place)));
  }
}
