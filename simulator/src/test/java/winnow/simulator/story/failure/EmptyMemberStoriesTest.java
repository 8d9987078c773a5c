package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.model.codec.Codec;
import winnow.model.log.LedgerRecord;
import winnow.runtime.ClusterVersion;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;

/** A ledger member with an empty folder copies a peer's state. */
class EmptyMemberStoriesTest {
  @Test
  void itTakesTheClustersVersionBeforeItStoresTheLogThoughItHasHeardNoTopology() {
    Story story = new Story();
    long tid = story.link(Story.ROOT, story.child(story.child(Story.ROOT)));
    story.runUntil(record -> record instanceof LedgerRecord.Cut cut && cut.stores() > tid);
    story.world.runFor(60_000);
    Node member = story.fleet.node("ledger-3");
    member.wipe();
    member.start();
    ClusterVersion known = story.world.host(member.name()).addressing().clusterVersion();
    List<Integer> versions = new ArrayList<>();

    story
        .world
        .wires()
        .delay(
            message -> {
              String type = message.request().getClass().getName();
              if (type.endsWith("StateCopy$GetLog")) {
                versions.add(known.current());
              }
              return message.from().equals(member.name()) && !type.contains("StateCopy")
                  ? 3_600_000
                  : 0;
            });
    story.world.runFor(30_000);

    assertThat(versions).isNotEmpty().containsOnly(Codec.SCHEMA);
  }
}
