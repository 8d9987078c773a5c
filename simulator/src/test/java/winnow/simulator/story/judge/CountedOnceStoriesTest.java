package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.message.ExplainCalls.Cursor;
import winnow.model.message.ExplainCalls.Pending;
import winnow.model.message.ExplainCalls.Selection;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.runtime.Promise;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;
import winnow.world.Wires.Message;

/**
 * A verdict or a new index comes between the steps of a count, which still has each orphan once.
 */
class CountedOnceStoriesTest {
  private static final int DOCUMENTS = 4_500;
  private static final List<String> PREVIEW_CALLS =
      List.of("ListDetaches", "GetShares", "Describe");

  private final Story story = new Story();
  private final Map<String, Long> heldMs = new HashMap<>();
  private long verdictHeldMs;

  CountedOnceStoriesTest() {
    story.order(new Order.SetGrace(600_000));
    story.world.wires().delay(this::delayMs);
  }

  @ParameterizedTest(name = "{0} commits a page")
  @ValueSource(ints = {1, 100})
  void aPreviewCountsACommitOnceWhoseWalkEndsMeanwhile(int commits) {
    story.unlink(ROOT, story.child(ROOT));
    story.unlink(ROOT, story.child(ROOT));
    detachAFolderSlowly();
    heldMs.put("ListDetaches", 1_800L);

    Pending pending = finish(startPreview(commits));

    assertThat(pending.totals().objects()).isEqualTo(DOCUMENTS + 3);
    assertThat(pending.subtrees()).extracting(Subtree::top).doesNotHaveDuplicates();
  }

  @Test
  void theStatusCountsACommitOnceWhoseWalkEndsMeanwhile() {
    story.unlink(ROOT, story.folder(DOCUMENTS, 1)[0]);
    List<Long> counts = new ArrayList<>();
    story.oracle.watch(
        entry -> {
          if (entry.record() instanceof LedgerRecord.Detached detached) {
            counts.add(detached.summary().objects());
          }
        });
    detachAFolderSlowly();
    heldMs.put("GetNews", 1_900L);

    story.world.runFor(10_000);

    long both = 2 * (DOCUMENTS + 1);
    assertThat(counts).endsWith(both).allMatch(count -> count <= both);
  }

  @Test
  void aPreviewThatOutlastsABuildIsNotCompleteWithTheNewIndexHalfJudged() {
    long folder = story.folder(9, 1)[0];
    long large = story.folder(DOCUMENTS, 1)[0];
    long cut = story.unlink(ROOT, folder);
    story.unlink(ROOT, large);
    story.world.runFor(2_000);
    story.link(ROOT, folder);
    story.world.runFor(2_000);
    List<String> askers = new ArrayList<>();
    story
        .world
        .wires()
        .watch(
            message -> {
              if (RequestNames.is("ListDetaches", message.request())) {
                askers.add(message.from());
              }
            });
    Promise<Pending> preview = startPreview(100);
    story.world.runUntil(() -> !askers.isEmpty());
    String asker = askers.getFirst();
    story.fleet.node(asker).machine().pause();
    story
        .world
        .wires()
        .drop(
            message ->
                message.to().equals(asker)
                    && PREVIEW_CALLS.stream()
                        .noneMatch(call -> RequestNames.is(call, message.request())));
    story.world.runFor(8_000);

    story.order(new Order.Rebuild());
    story.runUntil(record -> record instanceof LedgerRecord.Rebuilt);
    verdictHeldMs = 2_500;
    story.world.runUntil(() -> story.oracle.verdicts().judged().through() >= cut);
    story.fleet.node(asker).machine().resume();
    story.world.runFor(1_000);
    story.world.wires().heal();

    assertThat(finish(preview))
        .matches(it -> !it.complete() || it.totals().objects() == DOCUMENTS + 1);
  }

  private void detachAFolderSlowly() {
    long top = story.folder(DOCUMENTS, 1)[0];
    story.world.runFor(2_000);
    verdictHeldMs = 2_500;
    story.unlink(ROOT, top);
  }

  private Promise<Pending> startPreview(int commits) {
    var selection = new Selection(0, 1_000, commits, Cursor.START);
    return story
        .client
        .loop()
        .fork(() -> story.client.insist(() -> story.client.preview(selection)));
  }

  private Pending finish(Promise<Pending> preview) {
    story.world.runUntil(preview::isDone);
    return preview.await();
  }

  private long delayMs(Message message) {
    if (message.reply() != null) {
      return 0;
    }
    return message.request() instanceof LedgerCalls.Submit submit
            && submit.record() instanceof JudgeRecord.Verdict verdict
            && verdict.sizes().stream().anyMatch(size -> size.objects() > DOCUMENTS)
        ? verdictHeldMs
        : heldMs.entrySet().stream()
            .filter(it -> RequestNames.is(it.getKey(), message.request()))
            .mapToLong(Map.Entry::getValue)
            .sum();
  }
}
