package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static winnow.simulator.story.Story.ROOT;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.model.message.Order;
import winnow.simulator.story.Story;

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
  void severalMovesLeaveTheRowOfTheTop() {
    List<Long> documents = List.of(pointingChild(folder), pointingChild(folder));
    long cut = story.unlink(home, folder);

    documents.forEach(document -> move(document, folder, inner));

    assertThat(rows()).containsExactly(cutOff(folder, cut));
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

  @Test
  void aDocumentThatIsMovedOutToALiveFolderIsNoFormerParent() {
    long document = pointingChild(folder);
    long cut = story.unlink(home, folder);

    move(document, folder, home);

    assertThat(rows()).containsExactly(cutOff(folder, cut));
  }

  @Test
  void aDeletionThatClearsItsPointerLeavesTheRowOfTheTop() {
    long document = pointingChild(folder);
    long cut = story.unlink(home, folder);

    story.commit(draft -> draft.unlink(folder, document).unlink(document, folder));

    assertThat(rows())
        .filteredOn(row -> row.cause() == Cause.CUT_OFF)
        .containsExactly(cutOff(folder, cut));
  }

  @Test
  void aMoveBetweenTwoTopsLeavesBothTheirRows() {
    long other = pointingChild(home);
    long document = pointingChild(folder);
    story.commit(draft -> draft.unlink(home, folder).unlink(home, other));

    move(document, folder, other);

    assertThat(rows())
        .filteredOn(row -> row.cause() == Cause.CUT_OFF)
        .extracting(Detachment::top, Detachment::parent)
        .containsExactlyInAnyOrder(tuple(folder, home), tuple(other, home));
  }

  @Test
  void aCutAndALaterPasteInsideLeaveTheRowOfTheTop() {
    long document = pointingChild(folder);
    story.unlink(home, folder);

    story.unlink(folder, document);
    story.commit(
        draft -> draft.unlink(document, folder).link(inner, document).link(document, inner));

    assertThat(rows())
        .extracting(Detachment::top, Detachment::parent)
        .contains(tuple(folder, home));
  }

  @Test
  void aDocumentThatMovesIntoTheTopAndOutAgainLeavesItsRow() {
    long document = pointingChild(inner);
    story.unlink(home, folder);

    move(document, inner, folder);
    move(document, folder, inner);

    assertThat(rows())
        .extracting(Detachment::top, Detachment::parent)
        .contains(tuple(folder, home));
  }

  @Test
  void ofTwoParentsTheOneThatLetGoLastIsNamed() {
    long second = story.child(ROOT);
    long document = pointingChild(folder);
    story.link(second, folder);
    story.unlink(home, folder);
    long cut = story.unlink(second, folder);

    move(document, folder, inner);

    assertThat(rows()).containsExactly(new Detachment(Cause.CUT_OFF, folder, second, cut));
  }

  @Test
  void aDocumentThatWasUnsharedBeforeTheDetachIsNotOfferedForItsOldPlace() {
    long published = story.child(ROOT);
    long drafts = story.child(inner);
    long document = story.child(published);
    story.link(drafts, document);
    story.unlink(published, document);
    long cut = story.unlink(home, folder);

    story.unlink(inner, drafts);

    assertThat(rows()).containsExactly(cutOff(folder, cut));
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
