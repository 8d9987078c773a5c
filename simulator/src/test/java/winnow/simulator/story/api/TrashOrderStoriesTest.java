package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import winnow.model.IdSet;
import winnow.model.message.ExplainCalls.Cursor;
import winnow.model.message.ExplainCalls.Pending;
import winnow.model.message.ExplainCalls.Selection;
import winnow.model.message.ExplainCalls.Sort;
import winnow.model.message.Order;
import winnow.simulator.story.Story;

/** Each order of the trash, page by page, against the commits' known sizes. */
class TrashOrderStoriesTest {
  private record Detach(long commit, long objects, long bytes) {}

  private final Story story = new Story();
  private final List<Detach> detaches = new ArrayList<>();

  @Test
  void everyOrderListsEachSelectedCommitOnce() {
    story.order(new Order.SetGrace(3_600_000));
    story.order(new Order.SetSweepLimit(Long.MAX_VALUE));
    detach(1, 200_000);
    story.world.runFor(100_000);
    // So many in a moment that the search for the newest must shorten its stretches.
    for (int i = 0; i < 400; i++) {
      detach(3 + i % 4, 1 + (i * 37) % 101);
    }
    story.world.runFor(60_000);
    detach(2, 5);
    story.world.runFor(5_000);
    List<Detach> some = detaches.stream().filter(it -> it.objects() < 4).toList();
    IdSet only = IdSet.of(some.stream().mapToLong(Detach::commit).toArray());

    for (Sort sort : Sort.values()) {
      assertThat(pages(sort, new IdSet())).as("%s", sort).isEqualTo(sorted(detaches, sort));
      assertThat(pages(sort, only)).as("some by %s", sort).isEqualTo(sorted(some, sort));
    }
    assertThat(page(Sort.TIME, only, Cursor.START, 500_000).totals().bytes())
        .isEqualTo(some.stream().mapToLong(Detach::bytes).sum());
    Pending partial = page(Sort.BYTES, new IdSet(), Cursor.START, 100);
    assertThat(partial.complete()).isFalse();
    assertThat(partial.subtrees().getFirst().bytes()).isEqualTo(200_000);
  }

  @Test
  void anOrderByBytesIsIncompleteWhileALargeDetachIsBeingWeighed() {
    story.order(new Order.SetGrace(3_600_000));
    story.order(new Order.SetSweepLimit(Long.MAX_VALUE));
    detach(1, 590_000);
    detach(60_000, 10);

    var first = new Selection(0, 500_000, 1, Cursor.START, Sort.BYTES, new IdSet());
    Pending page;
    do {
      page = story.ask(() -> story.client.unjudged(database -> database.preview(first)));
    } while (!page.complete());
    assertThat(page.subtrees().getFirst().bytes()).isEqualTo(600_000);
  }

  private void detach(int objects, int bodyBytes) {
    long[] ids = story.newIds(objects);
    // They are created without a link, which makes them orphans of this commit.
    long commit =
        story.commit(
            bodyBytes,
            draft -> {
              Arrays.stream(ids).forEach(draft::create);
              Arrays.stream(ids).skip(1).forEach(id -> draft.link(ids[0], id));
            });
    detaches.add(new Detach(commit, objects, (long) objects * bodyBytes));
  }

  private static List<Detach> sorted(List<Detach> all, Sort sort) {
    ToLongFunction<Detach> rank =
        switch (sort) {
          case OBJECTS -> Detach::objects;
          case BYTES -> Detach::bytes;
          case TIME -> Detach::commit;
        };
    return all.stream()
        .sorted(Comparator.comparingLong(rank).thenComparingLong(Detach::commit).reversed())
        .toList();
  }

  private List<Detach> pages(Sort sort, IdSet only) {
    List<Detach> listed = new ArrayList<>();
    for (Cursor after = Cursor.START; !after.equals(Cursor.END); ) {
      Pending page = page(sort, only, after, 500_000);
      assertThat(page.complete()).isTrue();
      page.subtrees()
          .forEach(row -> listed.add(new Detach(row.mark(), row.objects(), row.bytes())));
      after = page.next();
    }
    return listed;
  }

  private Pending page(Sort sort, IdSet only, Cursor after, int candidates) {
    var selection = new Selection(0, candidates, 37, after, sort, only);
    return story.ask(() -> story.client.unjudged(database -> database.preview(selection)));
  }
}
