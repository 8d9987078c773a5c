package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The tools that say where a run's time went. */
class TimeTableTest {
  private static final Path TOOLS = Programs.CHECKOUT.resolve("tools");

  @TempDir Path folder;

  @Test
  void theTableNamesTheLastMachineAndWhatItDid() throws Exception {
    Files.write(folder.resolve("a.jsonl"), frees(100, 10));
    Files.write(folder.resolve("b.jsonl"), frees(100, 10));
    Files.write(folder.resolve("c.jsonl"), frees(300, 30));
    Files.writeString(folder.resolve("phases.csv"), "\uFEFFFreeing, 0, 40, store, space\r\n\r\n");
    String tool = TOOLS.resolve("time_table.py").toString();

    assertThat(
            Programs.run(folder, tool, "phases.csv", "a.jsonl", "b.jsonl", "c.jsonl").succeeded())
        .contains("| Freeing | 9 | 27 | 27 |  | 29% | 0% | 0% | 0% | 25% | 46% |")
        .contains("the last, c |  |  |  | 3.0× | 50% | 0% | 0% | 0% | 25% | 25% |");
  }

  @Test
  void aMachinesLogShowsEachRolesSpace() throws Exception {
    Path store = Files.createDirectories(folder.resolve("store-a-1"));
    Files.write(store.resolve("bodies"), new byte[1 << 20]);
    String first = "'%s' . 2>/dev/null | head -1".formatted(TOOLS.resolve("machine_log.py"));

    assertThat(Programs.run(folder, "bash", "-c", first).succeeded())
        .contains("\"space\":{\"store\":1048576}", "\"steal\":");
  }

  /** The store takes half of a core while it frees space, and the host a quarter throughout. */
  private static Iterable<String> frees(int bytes, int seconds) {
    return IntStream.rangeClosed(0, 40)
        .mapToObj(
            time -> {
              int busy = Math.min(time, seconds);
              return """
                  {"time":%d,"cores":{"user":%s,"nice":0,"system":0,"idle":%s,"iowait":0,"irq":0,\
                  "softirq":0,"steal":%s},"nodes":{"store 7":[%2$s,0]},"space":{"store":%d}}\
                  """
                  .formatted(
                      time,
                      busy / 2.0,
                      0.75 * time - busy / 2.0,
                      time / 4.0,
                      bytes - bytes * busy / seconds);
            })
        .toList();
  }
}
