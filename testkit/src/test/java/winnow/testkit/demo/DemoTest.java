package winnow.testkit.demo;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.server.local.LocalCluster;
import winnow.testkit.TestCluster;
import winnow.testkit.measure.Report;

class DemoTest {
  @Test
  void theDemoTellsTheWholeStory(@TempDir Path folder) {
    var text = new StringWriter();
    var options = new LocalCluster.Options().port(0).grace(Demo.WINDOW);
    try (var cluster = TestCluster.throwaway(folder, options)) {
      new Demo(cluster, new Report(new PrintWriter(text)), 2).run();
    }
    assertThat(text.toString()).contains("Undo", "stores falls", "is refused", "audit is clean");
    assertThat(folder).isEmptyDirectory();
  }
}
