package winnow.simulator.workload;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import winnow.model.message.Api;
import winnow.simulator.Dice;
import winnow.simulator.cluster.Client;

/**
 * A transaction in the form in which it is prepared: whole, or as staged {@code parts} and a
 * request of its {@code own}.
 */
record Submission(Api.Transaction whole, Api.Transaction own, long[] parts) {
  static Submission of(Api.Transaction whole) {
    return new Submission(whole, whole, new long[0]);
  }

  /**
   * In a fiber: deals the transaction out and stages it. Some staged writes are wrong, and
   * replaced. A stray part may come before or after the prepare.
   */
  static Submission staged(
      Api.Transaction whole, long leaseMs, Client client, Dice dice, Coordinator.Scheduler later) {
    List<Api.Transaction> parts =
        Stream.generate(() -> empty(whole, new byte[0])).limit(dice.oneOf(1, 2, 3)).toList();
    Api.Transaction own = empty(whole, whole.metadata()).sentAfter(whole.after());
    own.edits().addAll(whole.edits());
    for (Api.Put put : whole.writes()) {
      boolean isOwn = dice.chance(0.3);
      (isOwn ? own : dice.among(parts)).writes().add(put);
      if (isOwn && dice.chance(0.5)) {
        dice.among(parts).writes().add(new Api.Put(put.id(), 1, new long[] {1}, new byte[1]));
      }
    }
    whole
        .checks()
        .forEach(check -> (dice.chance(0.3) ? own : dice.among(parts)).checks().add(check));
    Set<Long> names = new LinkedHashSet<>();
    for (Api.Transaction part : parts) {
      if (dice.chance(0.2)) {
        later.after(dice.spread(3_000), () -> client.stage(part, leaseMs));
      }
      names.add(client.insist(() -> client.stage(part, leaseMs)));
      client
          .loop()
          .sleep(dice.chance(0.9) ? dice.spread(20) : Math.min(leaseMs, 1_000) + dice.below(200));
    }
    if (dice.chance(0.2)) {
      Api.Transaction stray = empty(whole, new byte[0]);
      stray.checks().add(new Api.Check(1, 1));
      later.after(dice.spread(3_000), () -> client.stage(stray, leaseMs));
    }
    return new Submission(whole, own, Longs.toArray(names));
  }

  boolean isWhole() {
    return parts.length == 0;
  }

  Api.Vote prepare(Client client, Api.Lease lease) {
    return isWhole() ? client.prepare(whole, lease) : client.prepare(whole, own, parts, lease);
  }

  private static Api.Transaction empty(Api.Transaction whole, byte[] metadata) {
    return new Api.Transaction(
        whole.requestId(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), metadata);
  }
}
