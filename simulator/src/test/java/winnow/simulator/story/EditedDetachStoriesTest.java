package winnow.simulator.story;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.model.message.Order;

/** Users go on editing inside a detached folder. The preview still says how to bring it back. */
class EditedDetachStoriesTest {
  private final Story story = new Story();
  private final long home;
  private final long folder;
  private final long inner;

  EditedDetachStoriesTest() {
    story.order(new Order.SetGrace(600_000));
    home = story.child(ROOT);
    folder = pointingChild(home);
    inner = pointingChild(folder);
  }

  @Test
  void aDeletedDocumentDoesNotTakeTheRowOfATopThatItLinksTo() {
    long other = story.child(home);
    long document = story.child(inner);
    story.link(document, other);
    long cut = story.commit(draft -> draft.unlink(home, folder).unlink(home, other));

    story.unlink(inner, document);

    assertThat(rows()).contains(cutOff(folder, cut), cutOff(other, cut));
  }

  @Test
  void aMoveOutOfTheTopLeavesItsRow() {
    long document = pointingChild(folder);
    long cut = story.unlink(home, folder);

    move(document, folder, inner);

    assertThat(rows()).containsExactly(cutOff(folder, cut));
  }

  @Test
  void afterSeveralMovesOnlyTheCommitIsNotKnown() {
    List<Long> documents = List.of(pointingChild(folder), pointingChild(folder));
    story.unlink(home, folder);

    documents.forEach(document -> move(document, folder, inner));

    assertThat(rows()).containsExactly(cutOff(folder, 0));
  }

  @Test
  void anEditedTopThatAnotherTopLinksToKeepsItsRow() {
    long other = story.child(home);
    story.link(other, folder);
    long document = pointingChild(folder);
    long cut = story.commit(draft -> draft.unlink(home, folder).unlink(home, other));

    move(document, folder, inner);

    assertThat(rows()).containsExactlyInAnyOrder(cutOff(folder, cut), cutOff(other, cut));
  }

  @Test
  void aMoveIntoTheTopAndOneOutOfItLeaveItsRow() {
    long arriving = pointingChild(inner);
    long leaving = pointingChild(folder);
    story.unlink(home, folder);

    move(arriving, inner, folder);
    move(leaving, folder, inner);

    assertThat(rows())
        .extracting(Detachment::top, Detachment::parent)
        .contains(tuple(folder, home));
  }

  private Detachment cutOff(long top, long commit) {
    return new Detachment(Cause.CUT_OFF, top, home, commit);
  }

  private long pointingChild(long parent) {
    long id = story.newId();
    story.commit(draft -> draft.create(id).link(parent, id).link(id, parent));
    return id;
  }

  private void move(long id, long from, long to) {
    story.commit(draft -> draft.unlink(from, id).unlink(id, from).link(to, id).link(id, to));
  }

  private List<Detachment> rows() {
    return story.ask(() -> story.client.preview(0, 1_000)).subtrees().stream()
        .map(Subtree::detachment)
        .toList();
  }
}
