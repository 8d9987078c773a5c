package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import winnow.model.codec.Codec;
import winnow.model.codec.Decoder;
import winnow.model.codec.Malformed;
import winnow.world.Fuzz;

/** Covers every log record, message, reply, row and backup frame that has a {@link Codec}. */
class FormsFuzzTest {
  private static final int SAMPLES = 10;

  @Test
  void everyFormComesBackAsItWentAndItsDamageIsReadOrMalformed() throws IOException {
    Set<Class<?>> types = Forms.typesIn(ReleasedFormsTest.sentOrStored());
    types.remove(Object.class); // Of fields that may hold any codec.

    assertThat(types).hasSizeGreaterThan(300);
    types.forEach(type -> fuzz(type, Codec.of(type)));
  }

  private static <T> void fuzz(Class<?> type, Codec<T> codec) {
    int refused = 0;
    for (T sample : samples(codec)) {
      byte[] sound = codec.encodeVersioned(sample, Codec.SCHEMA);
      assertThat(codec.encodeVersioned(codec.decodeVersioned(sound, "it"), Codec.SCHEMA))
          .as(type.getName())
          .isEqualTo(sound);
      refused += Fuzz.refusals(sound, 30, Malformed.class, it -> codec.decodeVersioned(it, "it"));
    }
    assertThat(refused).as(type.getName()).isPositive();
  }

  /** Small numbers make short lists and known tags, so many such strings begin with a value. */
  private static <T> List<T> samples(Codec<T> codec) {
    SplittableRandom random = new SplittableRandom(1);
    List<T> samples = new ArrayList<>();
    byte[] bytes = new byte[1_000];
    for (int tries = 0; tries < 2_000 && samples.size() < SAMPLES; tries++) {
      for (int i = 0; i < bytes.length; i++) {
        bytes[i] = (byte) random.nextInt(random.nextInt(10) == 0 ? 256 : 3);
      }
      try {
        samples.add(codec.read(new Decoder(bytes, Codec.SCHEMA)));
      } catch (Malformed _) {
        // The next string may do.
      }
    }
    return samples;
  }
}
