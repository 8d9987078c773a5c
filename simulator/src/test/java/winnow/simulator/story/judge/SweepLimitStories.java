package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;

/** The graphs and checks that the stories of the sweep limit share. */
abstract class SweepLimitStories {
  static final long LONG_ENOUGH_MS = 15_000;

  final Story story;

  SweepLimitStories() {
    this(new Story());
  }

  SweepLimitStories(Story story) {
    this.story = story;
  }

  /** The tops of new folders under the root. */
  long[] folders(int count, int documents) {
    return LongStream.range(0, count).map(_ -> story.folder(documents, 1)[0]).toArray();
  }

  /** Objects in a row, of which the root refers to the first. */
  long[] chain(int length) {
    long[] ids = story.newIds(length);
    story.commit(
        draft -> {
          draft.create(ids);
          for (int i = 0; i < length; i++) {
            draft.link(i == 0 ? ROOT : ids[i - 1], ids[i]);
          }
        });
    return ids;
  }

  long[] ring(int length) {
    long[] ids = chain(length);
    story.link(ids[length - 1], ids[0]);
    return ids;
  }

  /** A project under the root, and then its folders. */
  long[] project(int folders, int documents) {
    long[] ids = story.newIds(1 + folders);
    story.commit(
        draft -> {
          draft.create(ids).link(ROOT, ids[0]);
          for (long folder : Arrays.copyOfRange(ids, 1, ids.length)) {
            long[] children = story.newIds(documents);
            draft.create(children).link(ids[0], folder);
            Arrays.stream(children).forEach(id -> draft.link(folder, id));
          }
        });
    return ids;
  }

  long drop(long parent, long[] children) {
    return story.commit(draft -> Arrays.stream(children).forEach(id -> draft.unlink(parent, id)));
  }

  /** Drops all documents of a folder in one commit. */
  long empty(long[] folder) {
    return drop(folder[0], Arrays.copyOfRange(folder, 1, folder.length));
  }

  void rebuild() {
    story.order(new Order.Rebuild());
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);
  }

  void assertWaiting(long commit, long objects) {
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(story.status().objectsReclaimed()).as("reclaimed unasked").isZero();
    assertThat(waiting())
        .extracting(Status.Sweep::id, Status.Sweep::objects)
        .containsExactly(tuple(commit, objects));
  }

  static boolean is(String kind, Object request) {
    return RequestNames.is(kind, request);
  }

  List<Status.Sweep> waiting() {
    return story.status().sweeps().stream().filter(Status.Sweep::awaitsApproval).toList();
  }
}
