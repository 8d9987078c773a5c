package winnow.testkit.graph;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Incompressible bodies that follow from the seed, the id and the revision, so that a model can
 * check a body without holding it.
 */
public record Bodies(long seed, Sizes sizes) {
  /** A marked body opens with its cohort's mark and its own length. */
  public static final int MARK_BYTES = Long.BYTES + Integer.BYTES;

  /** The mark of a body that is in no cohort. */
  public static final long UNMARKED = 0;

  /** How long bodies are. */
  public enum Sizes {
    /** 64 to 96 bytes, for graphs of many millions. */
    SMALL,
    /** 64 to 800 bytes, which makes an editorial commit about 1.5 KB. */
    EDITORIAL,
    /** Mean 4.3 KB: 85% under 1 KB, 13% up to 16 KB, 2% up to 1 MB. */
    REAL,
    /** 32 to 96 KB. */
    PHOTO,
    /** An object of a Plone site: a median of 160 bytes and a mean of 440. */
    PICKLE,
    /** A bucket of its indexes: a median of 630 bytes and a mean of 940. */
    BUCKET;

    /** Whether ten thousand of them are too much for one call. */
    boolean areLarge() {
      return this == REAL || this == PHOTO;
    }

    int draw(RandomGenerator random) {
      return switch (this) {
        case SMALL -> random.nextInt(64, 97);
        case EDITORIAL -> random.nextInt(64, 801);
        case REAL -> real(random);
        case PHOTO -> random.nextInt(32 << 10, 96 << 10);
        case PICKLE -> logNormal(random, 160, 1.42);
        case BUCKET -> logNormal(random, 630, 0.9);
      };
    }

    private static int logNormal(RandomGenerator random, int median, double sigma) {
      return (int) Math.clamp(median * Math.exp(sigma * random.nextGaussian()), 16, 128 << 10);
    }

    private static int real(RandomGenerator random) {
      int percentile = random.nextInt(100);
      if (percentile < 85) {
        return random.nextInt(64, 1024);
      }
      if (percentile < 98) {
        return random.nextInt(1024, 16 << 10);
      }
      // The power brings the mean of the large ones to about 135 KB.
      return (int) ((16 << 10) * Math.pow(64, Math.pow(random.nextDouble(), 2.3)));
    }
  }

  public int length(long id, int revision) {
    return sizes.draw(random(id, revision));
  }

  public byte[] of(long id, int revision, long mark) {
    var random = random(id, revision);
    var body = new byte[sizes.draw(random)];
    random.nextBytes(body);
    if (mark != UNMARKED) {
      ByteBuffer.wrap(body).putLong(mark).putInt(body.length);
    }
    return body;
  }

  private SplittableRandom random(long id, int revision) {
    return new SplittableRandom(HashCommon.murmurHash3(seed + id) + revision);
  }
}
