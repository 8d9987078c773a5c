package winnow.gateway.read;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import winnow.gateway.Scatter;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.Stored;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;

/** Gathers what one fetch's objects refer to, breadth first, until its budget is spent. */
final class ReferentWalk {
  /** Each takes a round trip to the stores, so a long chain must not hold up what was asked for. */
  private static final int MOST_ROUNDS = 16;

  /** Referents are not worth a long wait for a partition that is slow or down. */
  private static final long PATIENCE_MS = 500;

  private final Loop loop;
  private final Cluster cluster;
  private final Api.Fetch fetch;
  private final long need;
  private final LongOpenHashSet seen;
  private final List<Stored> objects = new ArrayList<>();
  private final BitSet silentPartitions = new BitSet();

  /** The reference to follow next: its object's place in {@link #objects}, and its own there. */
  private int referrer;

  private int reference;

  ReferentWalk(Loop loop, Cluster cluster, Api.Fetch fetch, long need) {
    this.loop = loop;
    this.cluster = cluster;
    this.fetch = fetch;
    this.need = need;
    seen = new LongOpenHashSet(Longs.concat(fetch.ids(), fetch.referents().skip()));
  }

  /** In a fiber, once: the objects asked for and then their referents, within {@code maxBytes}. */
  List<Stored> from(List<Stored> asked, long maxBytes) {
    objects.addAll(asked);
    long most = asked.size() + fetch.referents().objects();
    long bytesLeft = Math.min(fetch.referents().bytes(), maxBytes - bytesIn(asked));
    for (int round = 0; round < MOST_ROUNDS && bytesLeft > 0; round++) {
      List<Stored> found = read(nextIds(most - objects.size()), bytesLeft);
      if (found.isEmpty()) {
        break;
      }
      objects.addAll(found);
      bytesLeft -= bytesIn(found);
    }
    return objects;
  }

  private long[] nextIds(long count) {
    Topology topology = cluster.topology();
    LongArrayList ids = new LongArrayList();
    while (ids.size() < count && referrer < objects.size()) {
      long[] refs = objects.get(referrer).refs();
      if (reference == refs.length) {
        referrer++;
        reference = 0;
        continue;
      }
      long id = refs[reference++];
      if (!silentPartitions.get(topology.partitionOf(id)) && seen.add(id)) {
        ids.add(id);
      }
    }
    return ids.toLongArray();
  }

  /** Each partition gets a share of the bytes, in proportion to its ids. */
  private List<Stored> read(long[] ids, long bytes) {
    Scatter.Question<Optional<Stored>> question =
        (partition, own, _) -> {
          var read =
              new StoreCalls.Read(
                  partition, need, fetch.at(), own, bytes * own.length / ids.length);
          Map<Long, Stored> found = Maps.uniqueIndex(readWhatFits(read), Stored::id);
          return Arrays.stream(own).mapToObj(id -> Optional.ofNullable(found.get(id))).toList();
        };
    return Scatter.ask(loop, cluster.topology().partitions(), ids, question).stream()
        .flatMap(Optional::stream)
        .toList();
  }

  private List<Stored> readWhatFits(StoreCalls.Read read) {
    var request = new StoreCalls.ReadWhatFits(read, fetch.referents().largest());
    try {
      return cluster.askCopy(Role.STORE, request, PATIENCE_MS) instanceof StoreCalls.Found found
          ? found.objects()
          : List.of();
    } catch (Unavailable _) {
      silentPartitions.set(read.partition());
      return List.of();
    }
  }

  private static long bytesIn(List<Stored> objects) {
    return ChunkedRead.bytesIn(new StoreCalls.Found(objects));
  }
}
