package winnow.collector.index;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import winnow.collector.index.sort.ObjectSpool;
import winnow.model.codec.Codec;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;

/**
 * What one slice of a build holds for one index partition: some of its objects, ascending, and some
 * references into it; or its shares of some of the window's commits.
 *
 * @param edges each reference's target and referrer, as steps from those before
 */
public record BuildPart(
    List<ObjectSpool.Frame> objects, byte[] edges, List<WindowReplay.Step> commits) {
  private static final Codec<BuildPart> CODEC = Codec.of(BuildPart.class);

  /** Takes one reference. */
  public interface EdgeVisitor {
    void visit(long target, long referrer);
  }

  /** Makes a part, with the sum that proves it. */
  public static final class Packer {
    private final ObjectSpool.Framer objects;
    private final Encoder edges = new Encoder();
    private final List<WindowReplay.Step> commits = new ArrayList<>();
    private long lastTarget;
    private long lastReferrer;
    private long sum;

    public Packer(CollectorTuning limits) {
      objects = new ObjectSpool.Framer(limits.storage().frameEdges());
    }

    /** Ids must ascend, and so must each object's referents. */
    public void addObject(long id, int size, long[] referents) {
      objects.add(id, size, referents);
      sum += objectHash(id, size, referents);
    }

    public void addEdge(long target, long referrer) {
      edges.signed(target - lastTarget).signed(referrer - lastReferrer);
      lastTarget = target;
      lastReferrer = referrer;
      sum += edgeHash(target, referrer);
    }

    public void addCommit(WindowReplay.Step commit) {
      commits.add(commit);
      sum += commitHash(commit);
    }

    /** A sum of hashes, so that equal graphs give equal totals however they are sliced. */
    public long sum() {
      return sum;
    }

    public byte[] toBytes() {
      return new BuildPart(objects.finish(), edges.toArray(), commits).encode();
    }
  }

  public static BuildPart decode(byte[] bytes) {
    return CODEC.decode(bytes);
  }

  public void forEachEdge(EdgeVisitor visitor) {
    Decoder in = new Decoder(edges);
    for (long target = 0, referrer = 0; in.remaining() > 0; ) {
      target += in.signed();
      referrer += in.signed();
      visitor.visit(target, referrer);
    }
  }

  byte[] encode() {
    return CODEC.encode(this);
  }

  static long objectHash(long id, int size, long[] referents) {
    long hash = hash(~id, size);
    for (long referent : referents) {
      hash = hash(hash, referent);
    }
    return hash;
  }

  static long edgeHash(long target, long referrer) {
    return hash(hash(0, target), referrer);
  }

  static long commitHash(WindowReplay.Step commit) {
    return hash(hash(0, ~commit.tid()), Arrays.hashCode(commit.share()));
  }

  private static long hash(long hash, long value) {
    return HashCommon.murmurHash3(HashCommon.mix(hash) + value + 1);
  }
}
