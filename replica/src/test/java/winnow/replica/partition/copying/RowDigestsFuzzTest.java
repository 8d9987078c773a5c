package winnow.replica.partition.copying;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.model.codec.Malformed;
import winnow.runtime.RowPage;
import winnow.world.Fuzz;

class RowDigestsFuzzTest {
  @Test
  void aPeersDigestsAreReadOrMalformed() {
    List<RowPage.Row> rows =
        List.of(
            new RowPage.Row(new byte[] {1, 2, 3}, new byte[2]),
            new RowPage.Row(new byte[] {1, 2, 4, 5}, new byte[50]));
    byte[] sound = new RowDigests(7).encode(rows);

    int refused =
        Fuzz.refusals(
            sound,
            20_000,
            Malformed.class,
            it -> assertThat(RowDigests.decode(it)).allMatch(row -> row.key().length < it.length));

    assertThat(refused).isPositive();
  }
}
