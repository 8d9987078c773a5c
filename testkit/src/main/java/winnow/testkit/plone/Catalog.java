package winnow.testkit.plone;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import winnow.testkit.graph.Bodies;
import winnow.testkit.graph.Known;
import winnow.testkit.graph.Session;

/**
 * The buckets of a site's search indexes. A few are rewritten all the time, and most now and then.
 */
final class Catalog {
  private static final int BUCKETS_A_NODE = 200;

  /** With 50,000 buckets, this gives the first 100 about 15% of the writes, and 1,000 about 38%. */
  private static final double SKEW = 4.2;

  /** An object that one bucket holds. */
  record Entry(Known bucket, Known object) {}

  private final List<Known> nodes;
  private final List<Known> buckets;
  private final RandomGenerator random;

  /** Commits empty buckets under the holder, a node at a time. */
  Catalog(Session session, Known holder, int size, RandomGenerator random) {
    this.random = random;
    nodes = session.fresh(Math.ceilDiv(size, BUCKETS_A_NODE));
    buckets = new ArrayList<>(session.fresh(size));
    for (int node = 0; node < nodes.size(); node++) {
      var change = new Change();
      int first = node * BUCKETS_A_NODE;
      for (Known bucket : buckets.subList(first, Math.min(size, first + BUCKETS_A_NODE))) {
        change.write(bucket, Bodies.Sizes.BUCKET);
        change.write(nodes.get(node), Bodies.Sizes.BUCKET).add(bucket.id());
      }
      change.write(holder, Bodies.Sizes.BUCKET).add(nodes.get(node).id());
      change.commit(session);
    }
    Collections.shuffle(buckets, random);
  }

  /** Creates the object, and hangs it from any bucket. */
  Entry add(Change change, Known object) {
    Known bucket = buckets.get(random.nextInt(buckets.size()));
    change.write(object, Bodies.Sizes.PICKLE);
    change.write(bucket, Bodies.Sizes.BUCKET).add(object.id());
    return new Entry(bucket, object);
  }

  void remove(Change change, Entry entry) {
    change.write(entry.bucket(), Bodies.Sizes.BUCKET).rem(entry.object().id());
  }

  /** Rewrites buckets until the change has about this many writes, or most buckets are in it. */
  void fill(Change change, int writes) {
    for (int tries = 4 * writes; tries > 0 && change.size() < writes; tries--) {
      int rank = (int) (buckets.size() * Math.pow(random.nextDouble(), SKEW));
      change.write(buckets.get(rank), Bodies.Sizes.BUCKET);
    }
  }

  List<Known> objects() {
    var all = new ArrayList<>(nodes);
    all.addAll(buckets);
    return all;
  }
}
