package winnow.simulator;

import winnow.audit.AuditTuning;
import winnow.collector.index.CollectorTuning;
import winnow.gateway.GatewayTuning;
import winnow.gateway.ObjectCache;
import winnow.ledger.News;
import winnow.ledger.feed.FeedTuning;
import winnow.ledger.placement.LogPatience;
import winnow.replica.CopySizes;
import winnow.replica.ReplicaTuning;
import winnow.replica.compacting.Compactor;
import winnow.simulator.cluster.Layout;
import winnow.store.ListTuning;
import winnow.store.StoreTuning;
import winnow.store.objects.runs.RunTuning;

/**
 * Draws each module's tuning values, mostly so small that a graph of ten objects takes the paths
 * that are meant for millions. Each group of values is drawn or left standard by itself.
 */
final class Tunings {
  private static final double STANDARD_SHARE = 0.3;

  private Tunings() {}

  static CollectorTuning collector(Dice dice) {
    CollectorTuning standard = CollectorTuning.STANDARD;
    if (dice.chance(STANDARD_SHARE)) {
      return standard;
    }
    return new CollectorTuning(
        upTo(dice, 3),
        1 + upTo(dice, 3),
        upTo(dice, 8),
        dice.oneOf(dice.below(9), 100),
        upTo(dice, 8),
        upTo(dice, 4),
        upTo(dice, 4),
        upTo(dice, 4),
        1_000,
        either(
            dice,
            standard.paging(),
            new CollectorTuning.Paging(
                upTo(dice, 3),
                upTo(dice, 3),
                upTo(dice, 3),
                upTo(dice, 4),
                upTo(dice, 3),
                upTo(dice, 3),
                upTo(dice, 4),
                dice.oneOf(64, 4_096),
                upTo(dice, 4))),
        either(
            dice,
            standard.searching(),
            new CollectorTuning.Searching(
                dice.oneOf(1, 3, 10),
                upTo(dice, 4),
                dice.oneOf(1, 3, 100),
                dice.oneOf(1L, 2_000L))),
        either(
            dice,
            standard.sweeping(),
            new CollectorTuning.Sweeping(
                upTo(dice, 4),
                dice.oneOf(2, 16),
                dice.oneOf(1L, 5L),
                dice.oneOf(100L, 2_000L),
                upTo(dice, 3),
                dice.oneOf(4, 1_000),
                upTo(dice, 3))),
        either(
            dice,
            standard.early(),
            new CollectorTuning.Early(upTo(dice, 3), upTo(dice, 4), dice.oneOf(50L, 120_000L))),
        either(
            dice,
            standard.spreading(),
            new CollectorTuning.Spreading(
                dice.below(5),
                upTo(dice, 4),
                upTo(dice, 8),
                upTo(dice, 4),
                upTo(dice, 3),
                dice.oneOf(2_000L, 120_000L),
                upTo(dice, 3))),
        either(
            dice,
            standard.storage(),
            new CollectorTuning.Storage(
                dice.oneOf(1, 3, 8, 40),
                upTo(dice, 3),
                upTo(dice, 8),
                upTo(dice, 3),
                upTo(dice, 8),
                new CollectorTuning.Hinting(dice.oneOf(2, 64), upTo(dice, 4), upTo(dice, 8)))));
  }

  static ReplicaTuning replica(Dice dice) {
    ReplicaTuning standard = ReplicaTuning.STANDARD;
    return new ReplicaTuning(
        either(
            dice,
            standard.scans(),
            new ReplicaTuning.Scans(
                upTo(dice, 3),
                upTo(dice, 8),
                dice.oneOf(1L, 3L, 10L),
                upTo(dice, 2),
                dice.oneOf(1, 64))),
        either(
            dice,
            standard.hedging(),
            new ReplicaTuning.Hedging(
                dice.oneOf(1L, 3L), dice.oneOf(0L, 2L), 1, dice.oneOf(0.1, 1.0))),
        either(
            dice,
            standard.following(),
            new ReplicaTuning.Following(
                dice.oneOf(256, 4_096), dice.oneOf(8, 64), dice.oneOf(100L, 2_000L))),
        either(dice, standard.folding(), new ReplicaTuning.Folding(upTo(dice, 4), upTo(dice, 3))));
  }

  static AuditTuning audit(Dice dice) {
    return either(
        dice,
        AuditTuning.STANDARD,
        new AuditTuning(
            upTo(dice, 3),
            upTo(dice, 3),
            dice.oneOf(1_000L, 20_000L),
            1,
            2,
            AuditTuning.STANDARD.verdictGroups(),
            AuditTuning.STANDARD.markBytes()));
  }

  static FeedTuning feed(Dice dice) {
    return either(
        dice,
        FeedTuning.STANDARD,
        new FeedTuning(upTo(dice, 20), dice.oneOf(1, 100), upTo(dice, 50), dice.oneOf(0L, 3_000L)));
  }

  static GatewayTuning gateway(Dice dice) {
    var cache =
        new GatewayTuning.Cache(
            dice.oneOf(2, 16, 1_024),
            upTo(dice, 8),
            dice.below(3),
            dice.oneOf(1, 4),
            dice.oneOf(10_000L, 3_000_000L, 60_000_000L));
    return either(
        dice,
        GatewayTuning.STANDARD,
        new GatewayTuning(
            dice.oneOf(64L, 1_024L, 65_536L),
            dice.below(8),
            dice.below(4),
            dice.below(5),
            dice.oneOf(200L, 20_000L),
            either(dice, GatewayTuning.STANDARD.cache(), cache)));
  }

  static ObjectCache.Tuning objectCache(Dice dice) {
    return either(
        dice,
        ObjectCache.Tuning.STANDARD,
        new ObjectCache.Tuning(dice.oneOf(1_000L, 8_000L, 1L << 20), dice.oneOf(300L, 5_000L)));
  }

  static News.Tuning news(Dice dice) {
    return either(
        dice,
        News.Tuning.STANDARD,
        new News.Tuning(
            dice.oneOf(0, 1, 4, 4),
            dice.oneOf(200L, 2_000L, 1L << 20),
            dice.oneOf(300L, 1L << 16),
            dice.oneOf(16, 1 << 16),
            dice.oneOf(1L, 1L << 16)));
  }

  private static <T> T either(Dice dice, T standard, T drawn) {
    return dice.chance(STANDARD_SHARE) ? standard : drawn;
  }

  private static int upTo(Dice dice, int most) {
    return 1 + dice.below(most);
  }

  static ListTuning lists(Dice dice) {
    return either(
        dice, ListTuning.STANDARD, new ListTuning(dice.below(3), 1, upTo(dice, 8), upTo(dice, 2)));
  }

  /** They follow from the layout, which is as good as a draw and leaves the dice as they are. */
  static RunTuning runs(Layout layout) {
    return layout.partitions() == 2
        ? RunTuning.STANDARD
        : new RunTuning(1 + layout.partitions(), layout.gateways(), 2 * layout.collectors());
  }

  /** Likewise. */
  static Compactor.Tuning compacting(Layout layout) {
    return layout.gateways() == 1 ? new Compactor.Tuning(0) : Compactor.Tuning.STANDARD;
  }

  static StoreTuning store(Dice dice) {
    StoreTuning standard = StoreTuning.STANDARD;
    return new StoreTuning(
        dice.oneOf(
            standard.planning(),
            new StoreTuning.Planning(1, upTo(dice, 4), 64, 1, 0),
            new StoreTuning.Planning(
                upTo(dice, 3), upTo(dice, 100), upTo(dice, 3), upTo(dice, 100), 1_000)),
        dice.oneOf(
            standard.purging(),
            new StoreTuning.Purging(
                upTo(dice, 4),
                upTo(dice, 4),
                upTo(dice, 2),
                upTo(dice, 4),
                upTo(dice, 4),
                dice.oneOf(1L, 5_000L))),
        dice.oneOf(
            standard.cleaning(),
            new StoreTuning.Cleaning(
                dice.oneOf(1L, 200L),
                dice.oneOf(200L, 2_000L),
                upTo(dice, 4),
                upTo(dice, 2),
                upTo(dice, 2),
                dice.oneOf(0L, 4_096L),
                dice.oneOf(10L, 5_000L),
                upTo(dice, 2),
                upTo(dice, 3),
                1)),
        dice.oneOf(
            standard.reading(),
            new StoreTuning.Reading(
                dice.oneOf(0, 1_000),
                upTo(dice, 3),
                dice.oneOf(0L, 1_000L),
                upTo(dice, 4),
                dice.oneOf(1L, 1_000L))),
        dice.oneOf(
            standard.checking(),
            new StoreTuning.Checking(
                dice.oneOf(2_000L, 60_000L),
                upTo(dice, 8),
                dice.oneOf(1L, 10_000L),
                upTo(dice, 3),
                2_000)));
  }

  /** With so little, a node that is away for seconds must catch up from its peers. */
  static LogPatience patience(Dice dice) {
    return either(
        dice,
        LogPatience.STANDARD,
        new LogPatience(dice.oneOf(500L, 1_000L), dice.oneOf(500L, 60_000L)));
  }

  static CopySizes copies(Dice dice) {

    return dice.oneOf(CopySizes.STANDARD, new CopySizes(dice.oneOf(200, 2_000)));
  }
}
