package winnow.testkit.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.testkit.chaos.check.Lies.catches;
import static winnow.testkit.chaos.check.Story.reclaimed;
import static winnow.testkit.chaos.check.Story.request;
import static winnow.testkit.chaos.check.Story.write;
import static winnow.v1.Failure.Error.CONFLICT;
import static winnow.v1.Failure.Error.ERROR_UNSPECIFIED;
import static winnow.v1.Failure.Error.UNAVAILABLE;

import org.junit.jupiter.api.Test;
import winnow.testkit.chaos.record.Entry;
import winnow.v1.ReadRequest;

/** What is asked of a run as a whole. */
class CheckerTest {
  @Test
  void aSoundRunBreaksNothing() {
    assertThat(new Story().end(2, reclaimed(3)).check().broken()).isEmpty();
  }

  @Test
  void aRecordWithNoLastLookDoesNotPass() {
    assertThat(new Story().check().broken())
        .contains(Promise.NOTHING_SKIPPED, Promise.COUNTED_ONCE);
  }

  @Test
  void theJavaClientGivesUpEarlyOrOnAWorkingCluster() {
    catches(Promise.CLIENT_CARRIES_ON, lie -> new Story().javaClientGivesUp(lie ? 10 : 60, false));
    catches(Promise.CLIENT_CARRIES_ON, lie -> new Story().javaClientGivesUp(60, lie));
  }

  @Test
  void aReplyThatBreaksTheJsonMappingHasNoCause() {
    var read = ReadRequest.newBuilder().addIds(1).build();
    catches(
        Promise.SNAPSHOT_READABLE,
        lie -> new Story().refuse(read, lie ? ERROR_UNSPECIFIED : UNAVAILABLE));
    catches(
        Promise.REFUSALS_JUSTIFIED,
        lie ->
            new Story().refuse(request("late", write(1, 10)), lie ? ERROR_UNSPECIFIED : CONFLICT));
  }

  @Test
  void theClusterDoesNotRecover() {
    catches(
        Promise.RECOVERS,
        lie ->
            new Story()
                .note(Entry.Kind.FAULT)
                .note(Entry.Kind.REPAIRED)
                .note(lie ? Entry.Kind.NOT_RECOVERED : Entry.Kind.RECOVERED));
  }
}
