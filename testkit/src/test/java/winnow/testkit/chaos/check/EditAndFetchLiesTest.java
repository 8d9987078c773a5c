package winnow.testkit.chaos.check;

import static winnow.testkit.chaos.check.Lies.catches;
import static winnow.testkit.chaos.check.Story.NEWEST;
import static winnow.testkit.chaos.check.Story.body;
import static winnow.testkit.chaos.check.Story.present;
import static winnow.testkit.chaos.check.Story.reclaimed;
import static winnow.testkit.chaos.check.Story.request;
import static winnow.testkit.chaos.check.Story.write;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.v1.CommitRequest;
import winnow.v1.Edit;
import winnow.v1.Failure;
import winnow.v1.FetchRequest;
import winnow.v1.ReadReply;
import winnow.v1.StoredObject;

class EditAndFetchLiesTest {
  private static final CommitRequest ADD = edit(Edit.newBuilder().setId(0).addAdd(1).addAdd(3));

  @Test
  void anEditIsLostOrAddsARepeat() {
    for (StoredObject wrong : List.of(present(0, 30, 1), present(0, 30, 1, 1, 3))) {
      catches(
          Promise.READS_EXACT,
          lie -> new Story().commit(ADD, 30).read(NEWEST, 30, lie ? wrong : present(0, 30, 1, 3)));
    }
  }

  @Test
  void anEditUndoesTheOneBeforeIt() {
    catches(
        Promise.READS_EXACT,
        lie ->
            new Story()
                .commit(ADD, 30)
                .commit(edit(Edit.newBuilder().setId(0).addDrop(1)), 40)
                .read(NEWEST, 40, lie ? present(0, 40) : present(0, 40, 3)));
  }

  @Test
  void anEditConflicts() {
    catches(
        Promise.REFUSALS_JUSTIFIED,
        lie ->
            new Story().refuse(ADD, lie ? Failure.Error.CONFLICT : Failure.Error.UNAVAILABLE, 0));
  }

  @Test
  void anEditOfAReclaimedOrUncreatedObjectIsAccepted() {
    for (long id : new long[] {2, 9}) {
      catches(
          Promise.DEAD_REFUSED,
          lie ->
              new Story()
                  .after(6)
                  .read(NEWEST, 20, reclaimed(2))
                  .commit(edit(Edit.newBuilder().setId(lie ? id : 1).addAdd(0)), 30));
    }
  }

  @Test
  void theFeedLeavesOutAnEditedObject() {
    catches(
        Promise.FEED_EXACT,
        lie ->
            new Story()
                .commit(ADD, 30)
                .changes(20, 30, lie ? new long[] {30} : new long[] {30, 0}));
  }

  @Test
  void anEditsVersionDoesNotSettleTheWriteWhoseBodyItKept() {
    var open =
        request("open", write(0, 10, 1).toBuilder().setData(body("b")).build(), write(1, 20));
    StoredObject edited = present(0, 40, 1, 3).toBuilder().setData(body("b")).build();
    catches(
        Promise.READS_EXACT,
        lie ->
            new Story()
                .refuse(open, Failure.Error.UNAVAILABLE)
                .commit(ADD, 40)
                .read(NEWEST, 40, edited, lie ? present(1, 30, 2) : present(1, 30)));
  }

  @Test
  void aFetchBringsAReferentFromAnotherSnapshot() {
    catches(Promise.READS_EXACT, lie -> fetched(fetch(), lie ? present(1, 20) : present(1, 10, 2)));
  }

  @Test
  void aFetchBringsAStrangerOrARepeat() {
    for (StoredObject wrong : List.of(present(3, 10), present(1, 10, 2))) {
      catches(
          Promise.REFERENTS_AS_ASKED,
          lie -> fetched(fetch(), present(1, 10, 2), lie ? wrong : present(2, 10, 3)));
    }
  }

  @Test
  void aFetchPassesABound() {
    for (FetchRequest.Builder tight :
        List.of(
            fetch().setReferents(1),
            fetch().setReferentBytes(17),
            fetch().setLargestReferent(8),
            fetch().addSkip(2))) {
      catches(
          Promise.REFERENTS_AS_ASKED,
          lie -> fetched(lie ? tight : fetch(), present(1, 10, 2), present(2, 10, 3)));
    }
  }

  @Test
  void aFetchIsRefusedInsideTheWindow() {
    catches(
        Promise.SNAPSHOT_READABLE,
        lie ->
            new Story().after(lie ? 4 : 6).refuse(fetch().build(), Failure.Error.SNAPSHOT_TOO_OLD));
  }

  private static CommitRequest edit(Edit.Builder edit) {
    return CommitRequest.newBuilder()
        .setRequestId("drop " + edit.getDropList())
        .addEdits(edit)
        .build();
  }

  /** Of the root, with bounds that its two nearest referents just meet. */
  private static FetchRequest.Builder fetch() {
    return FetchRequest.newBuilder()
        .addIds(0)
        .setAt(10)
        .setReferents(2)
        .setReferentBytes(18)
        .setLargestReferent(9);
  }

  private static Story fetched(FetchRequest.Builder request, StoredObject... referents) {
    var reply = ReadReply.newBuilder().setTid(10).addObjects(present(0, 10, 1));
    return new Story().call(request.build(), reply.addAllObjects(List.of(referents)).build());
  }
}
