package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import winnow.model.Role;
import winnow.model.log.Notice;
import winnow.runtime.Promise;
import winnow.simulator.oracle.Exported;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Exporter;
import winnow.store.BulkCalls;
import winnow.transfer.Pass;
import winnow.transfer.TransferClient;

/** Exports that take many windows. */
class ExportStoriesTest {
  private final Story story = new Story();
  private final TransferClient transferClient = Exporter.visitor(story.fleet);
  private final long[] kept = story.folder(50, 1_000);

  @Test
  void spaceComesBackMeanwhileAndTheExportIsOneMomentThoughEveryStoreRestarts() {
    long[] doomed = story.folder(50, 10_000);
    story.world.runUntil(() -> story.diskBytes(Role.STORE) > 3L * 50 * (10_000 + 1_000));
    story.world.runFor(5_000);
    long before = story.diskBytes(Role.STORE);
    Promise<Exported> export =
        start(pass -> transferClient.loop().sleep(pass.after() == 0 ? 20_000 : 0));
    story.world.runFor(1_000);

    story.unlink(ROOT, doomed[0]);
    rewriteAll();
    story.world.runFor(Story.GRACE_MS + 5_000);
    assertThat(before - story.diskBytes(Role.STORE)).isGreaterThan(3L * 50 * 9_000);
    story.restart(story.fleet.nodes(Role.STORE));
    assertThat(story.status().holds()).isEmpty();

    assertThat(finish(export).objects()).hasSize(1 + kept.length);
  }

  @Test
  void ifEveryPassOutlastsTheWindowTheLastIsHeldAndTheStatusNamesIt() {
    Promise<Exported> export = start(_ -> transferClient.loop().sleep(5_000));
    boolean named = false;
    for (int second = 0; second < 120 && !export.isDone(); second++) {
      rewriteAll();
      story.world.runFor(1_000);
      named |= story.status().holds().stream().anyMatch(it -> it.name().startsWith("export-"));
    }

    assertThat(export.isDone()).as("the export has ended").isTrue();
    finish(export);
    assertThat(named).isTrue();
    assertThat(story.status().holds()).isEmpty();
  }

  @Test
  void anExportGoesOnIfEveryStoreRestartsAfterItsMarker() {
    story.world.wires().delay(it -> it.request() instanceof BulkCalls.GetReclaimed ? 3_600_000 : 0);
    Promise<Exported> export = start(_ -> {});
    story.runUntil(record -> record instanceof Notice.Marker);
    rewriteAll();
    story.world.runFor(20_000);

    story.restart(story.fleet.nodes(Role.STORE));
    story.world.wires().delay(_ -> 0);

    assertThat(finish(export).objects()).hasSize(1 + kept.length);
  }

  private Promise<Exported> start(Consumer<Pass> afterEachBatch) {
    return story.world.call(
        transferClient.loop(),
        () -> transferClient.loop().fork(() -> Exporter.take(transferClient, afterEachBatch)));
  }

  private Exported finish(Promise<Exported> export) {
    story.world.runUntil(export::isDone);
    export.await().check(story.oracle);
    return export.await();
  }

  private void rewriteAll() {
    story.commit(1_000, draft -> Arrays.stream(kept).forEach(draft::write));
  }
}
