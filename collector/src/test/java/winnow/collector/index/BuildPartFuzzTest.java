package winnow.collector.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.model.codec.Encoder;
import winnow.model.codec.Malformed;
import winnow.world.Fuzz;

class BuildPartFuzzTest {
  @Test
  void theReferencesOfABuild() {
    byte[] edges = new Encoder().signed(70_000).signed(5).signed(1).signed(-3).toArray();

    assertThat(
            Fuzz.refusals(
                new BuildPart(List.of(), edges, List.of()).encode(),
                20_000,
                Malformed.class,
                it -> BuildPart.decode(it).forEachEdge((_, _) -> {})))
        .isPositive();
  }
}
