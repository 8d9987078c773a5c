package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.transfer.TransferFailure;

class BackupCommandTest {
  @Test
  void aClusterThatDoesNotAnswerAtTheStartIsWaitedFor() {
    List<String> notes = new ArrayList<>();

    BackupCommand.awaitAnswer(
        () -> {
          if (notes.size() < 2) {
            throw new TransferFailure("no ledger answers");
          }
        },
        notes::add);

    assertThat(notes).hasSize(2).containsOnly("Trying again, because no ledger answers.");
  }
}
