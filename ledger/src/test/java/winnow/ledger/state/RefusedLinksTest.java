package winnow.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.model.IdSet;
import winnow.model.log.LedgerRecord.LinksRefused;

class RefusedLinksTest {
  private static final long GRACE_MS = 60_000;
  private static final long THREE_DAYS_MS = 3 * 86_400_000;

  @Test
  void steadyRefusalsKeepOnlyTheRecentInAFewGroups() {
    RefusedLinks links = RefusedLinks.NONE;
    for (long second = 1; second <= 3_000; second++) {
      links =
          links
              .at(second * 1_000, GRACE_MS)
              .plus(new LinksRefused(IdSet.of(second), false, 0), second * 1_000, GRACE_MS);
    }

    IdSet kept = new IdSet();
    links.groups().forEach(group -> kept.addAll(group.ids()));
    assertThat(links.groups()).hasSizeLessThan(70);
    assertThat(kept.next(0)).isBetween(2_320L, 2_341L);
    assertThat(kept.size()).isEqualTo(3_001 - kept.next(0));
  }

  @Test
  void unseenLinksStopTheFloorOnlyUntilThereHasBeenRoomForTenMinutes() {
    RefusedLinks.Group refusal = unseen(RefusedLinks.NONE, 5_000).groups().getFirst();

    assertThat(refusal.windowsOpenAtMs(700_000, 100_000)).isEqualTo(5_000);
    assertThat(refusal.windowsOpenAtMs(760_000, 100_000)).isEqualTo(65_000);
  }

  @Test
  void whileUploadsAreRefusedForDaysTheFloorFollowsTwentyMinutesBehind() {
    RefusedLinks links = RefusedLinks.NONE;
    for (long nowMs = 0; nowMs < 2 * THREE_DAYS_MS; nowMs += 60_000) {
      long fullAtMs = nowMs;
      links = unseen(links.at(nowMs, THREE_DAYS_MS), nowMs);

      assertThat(
              links.groups().stream().mapToLong(it -> it.windowsOpenAtMs(fullAtMs, fullAtMs)).min())
          .hasValue(Math.max(0, nowMs - 1_200_000));
    }
  }

  @Test
  void aQuickRepeatIsLoggedUnlessItAddsNothing() {
    IdSet one = IdSet.of(1);
    RefusedLinks links = RefusedLinks.NONE.plus(new LinksRefused(one, false, 50), 9, GRACE_MS);

    assertThat(links.hasSince(8, new LinksRefused(one, false, 50))).isTrue();
    assertThat(links.hasSince(9, new LinksRefused(one, false, 50))).isFalse();
    assertThat(links.hasSince(8, new LinksRefused(IdSet.of(1, 2), false, 50))).isFalse();
    assertThat(links.hasSince(8, new LinksRefused(one, true, 50))).isFalse();
    assertThat(links.hasSince(8, new LinksRefused(one, false, 51))).isFalse();
    assertThat(links.hasSince(8, new LinksRefused(one, false, 0))).isFalse();
  }

  private static RefusedLinks unseen(RefusedLinks links, long nowMs) {
    return links.plus(new LinksRefused(new IdSet(), true, 0), nowMs, THREE_DAYS_MS);
  }

  @Test
  void tooManyIdsKeepEverythingForOneLife() {
    IdSet sparse = IdSet.of(LongStream.range(0, 300_000).map(i -> i << 20).toArray());
    RefusedLinks links = RefusedLinks.NONE.plus(new LinksRefused(sparse, false, 0), 0, GRACE_MS);

    assertThat(links.bytes()).isLessThanOrEqualTo(RefusedLinks.MOST_BYTES);
    assertThat(links.groups()).singleElement().matches(RefusedLinks.Group::keepsAll);
    assertThat(links.at(RefusedLinks.WAITS_MS + GRACE_MS, GRACE_MS).groups()).isEmpty();
  }
}
