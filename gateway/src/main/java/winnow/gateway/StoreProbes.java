package winnow.gateway;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import winnow.model.Role;
import winnow.replica.Cluster;
import winnow.replica.routing.RoutingCalls.ProbeLane;
import winnow.replica.routing.RoutingCalls.Serving;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;

/**
 * Finds out whether a store of every partition answers, with few calls. One copy speaks for all
 * that serve on its loop, so it first asks the few whose answers covered everything last time. Only
 * a partition that they leave out is asked for by itself.
 */
final class StoreProbes {
  /** A store that has stopped answering delays one try by so much. */
  private static final long PATIENCE_MS = 50;

  private final Loop loop;
  private final Network network;
  private final Cluster cluster;
  private List<Serving> cover = List.of();

  StoreProbes(Loop loop, Network network, Cluster cluster) {
    this.loop = loop;
    this.network = network;
    this.cluster = cluster;
  }

  /** In a fiber: of how many partitions no store answers in time. */
  int unreached(int partitions, long timeoutMs) {
    long endMs = loop.millis() + timeoutMs;
    List<Serving> answers =
        answersWithin(
            PATIENCE_MS,
            cover.stream()
                .map(last -> network.call(last.address(), new ProbeLane(last.asked()), timeoutMs))
                .toList());
    BitSet reached = partitionsOf(answers);
    if (reached.cardinality() == partitions) {
      cover = answers;
      return 0;
    }

    long leftMs = Math.max(endMs - loop.millis(), timeoutMs - PATIENCE_MS);
    answers.addAll(
        answersWithin(
            leftMs,
            IntStream.range(0, partitions)
                .filter(partition -> !reached.get(partition))
                .mapToObj(ProbeLane::new)
                .map(probe -> loop.fork(() -> cluster.askCopy(Role.STORE, probe, leftMs)))
                .toList()));
    cover = fewThatCoverAll(answers);
    return partitions - partitionsOf(cover).cardinality();
  }

  private List<Serving> answersWithin(long millis, List<Promise<Serving>> calls) {
    long endMs = loop.millis() + millis;
    List<Serving> answers = new ArrayList<>();
    for (Promise<Serving> call : calls) {
      if (call.doneWithin(Math.max(0, endMs - loop.millis())) && call.succeeded()) {
        answers.add(call.await());
      }
    }
    return answers;
  }

  /** Takes first those that add the most. */
  private static List<Serving> fewThatCoverAll(List<Serving> answers) {
    List<Serving> chosen = new ArrayList<>();
    BitSet covered = new BitSet();
    int most = answers.stream().mapToInt(answer -> answer.partitions().length).max().orElse(0);
    for (int least = most; least > 0; least = least * 3 / 4) {
      for (Serving answer : answers) {
        if (Arrays.stream(answer.partitions()).filter(it -> !covered.get(it)).count() >= least) {
          chosen.add(answer);
          Arrays.stream(answer.partitions()).forEach(covered::set);
        }
      }
    }
    return chosen;
  }

  private static BitSet partitionsOf(List<Serving> answers) {
    BitSet all = new BitSet();
    answers.forEach(answer -> Arrays.stream(answer.partitions()).forEach(all::set));
    return all;
  }
}
