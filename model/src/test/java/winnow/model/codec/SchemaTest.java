package winnow.model.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class SchemaTest {
  record Old(long id, String name) {}

  record Detail(long count, List<String> notes) {}

  record Grown(long id, @Since(2) Detail detail, String name, @Since(2) long[] ids) {}

  @Since(2)
  record Added() {}

  enum Colour {
    RED,
    @Since(2)
    BLUE
  }

  private static final Codec<Grown> GROWN = Codec.of(Grown.class);

  @Test
  void componentsThatOldDataLacksReadAsEmpty() {
    Encoder out = new Encoder().number(1);
    Codec.of(Old.class).write(out, new Old(7, "seven"));

    assertThat(GROWN.decodeVersioned(out.toArray(), "a row"))
        .usingRecursiveComparison()
        .isEqualTo(new Grown(7, new Detail(0, List.of()), "seven", new long[0]));
  }

  @Test
  void newDataKeepsThem() {
    Grown value = new Grown(7, new Detail(3, List.of("a")), "seven", new long[] {4});

    assertThat(GROWN.decodeVersioned(GROWN.encodeVersioned(value), "a row"))
        .usingRecursiveComparison()
        .isEqualTo(value);
  }

  @Test
  void anEarlierSchemaIsWrittenAsItsOwnReleaseWroteIt() {
    Grown plain = new Grown(7, new Detail(0, List.of()), "seven", new long[0]);

    assertThat(GROWN.encodeVersioned(plain, 1))
        .isEqualTo(Codec.of(Old.class).encodeVersioned(new Old(7, "seven"), 1));
  }

  @Test
  void whatAnEarlierSchemaCannotHoldIsNeverDroppedInSilence() {
    Grown filled = new Grown(7, new Detail(0, List.of("")), "seven", new long[0]);

    assertThatThrownBy(() -> GROWN.encodeVersioned(filled, 1))
        .isInstanceOf(NeedsNewerSchema.class)
        .hasMessageContaining("Grown.detail needs cluster version 2");
    assertThatThrownBy(() -> Codec.of(Added.class).encodeVersioned(new Added(), 1))
        .isInstanceOf(NeedsNewerSchema.class);
    assertThatThrownBy(() -> Codec.of(Colour.class).encodeVersioned(Colour.BLUE, 1))
        .isInstanceOf(NeedsNewerSchema.class);
    assertThat(Codec.of(Colour.class).encodeVersioned(Colour.RED, 1)).containsExactly(1, 0);
  }

  @Test
  void dataOfALaterReleaseIsRefusedByName() {
    byte[] later = new Encoder().number(Codec.SCHEMA + 1).toArray();

    assertThatThrownBy(() -> GROWN.decodeVersioned(later, "a row"))
        .isInstanceOf(Malformed.class)
        .hasMessageContaining("a row has format " + (Codec.SCHEMA + 1));
  }

  @Test
  void whatAPrivateRecordsConstructorRefusesIsMalformed() {
    Codec<Checked> codec = Codec.of(Checked.class);

    assertThat(codec.decode(codec.encode(new Checked(-3, true)))).isEqualTo(new Checked(-3, true));
    assertThatThrownBy(() -> codec.decode(new byte[] {0, 1}))
        .isInstanceOf(Malformed.class)
        .hasMessageContainingAll("Checked", "no step");
  }

  private record Checked(int step, boolean last) {
    Checked {
      if (step == 0) {
        throw new IllegalArgumentException("no step");
      }
    }
  }
}
