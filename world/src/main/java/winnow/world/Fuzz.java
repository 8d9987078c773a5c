package winnow.world;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Gives a decoder damaged copies of sound bytes. The damage is the same in every run. */
public final class Fuzz {
  private static final int LONGEST_RUN = 10;

  private Fuzz() {}

  /**
   * Fails unless the decoder takes the sound bytes, and takes or refuses each damaged copy. Returns
   * how many it refused.
   */
  public static int refusals(
      byte[] sound, int rounds, Class<? extends Exception> refusal, Consumer<byte[]> decoder) {
    decoder.accept(sound);
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int round = 0; round < rounds; round++) {
      byte[] damaged = damaged(sound, random);
      try {
        decoder.accept(damaged);
      } catch (RuntimeException e) {
        if (!refusal.isInstance(e)) {
          throw new AssertionError("the decoder failed on " + HexFormat.of().formatHex(damaged), e);
        }
        refused++;
      }
    }
    return refused;
  }

  private static byte[] damaged(byte[] sound, SplittableRandom random) {
    int length = random.nextInt(10) == 0 ? random.nextInt(sound.length + 2) : sound.length;
    byte[] bytes = Arrays.copyOf(sound, length);
    for (int changes = random.nextInt(1, 4); changes > 0 && length > 0; changes--) {
      int at = random.nextInt(length);
      int end = Math.min(length, at + random.nextInt(1, LONGEST_RUN));
      switch (random.nextInt(3)) {
        case 0 -> bytes[at] = (byte) random.nextInt();
        case 1 -> bytes[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        // Such a run makes a huge number.
        default -> Arrays.fill(bytes, at, end, (byte) 0xFF);
      }
    }
    return bytes;
  }
}
