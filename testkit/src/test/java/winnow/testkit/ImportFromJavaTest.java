package winnow.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.model.IdSet;
import winnow.server.backup.Import;
import winnow.server.backup.Visit;

class ImportFromJavaTest {
  @Test
  void theManualsProgramLoadsItsObjects(@TempDir Path folder) {
    byte[] body = {1, 2, 3};
    try (var running = TestCluster.throwaway(folder, TestCluster.smallest());
        Visit cluster = Visit.local(running.local().dir())) {
      Import load = Import.begin(cluster, 42, 0);
      Import.Writer writer = load.writer();
      writer.add(0, new long[] {7}, new byte[0]);
      writer.add(7, new long[0], body);
      writer.flush();
      load.finish(2, 8, new IdSet());

      assertThat(running.client().read(0).getRefsList()).containsExactly(7L);
      assertThat(running.client().read(7).getData().toByteArray()).isEqualTo(body);
      assertThat(running.client().read(7).getVersion()).isEqualTo(load.tid());
    }
  }
}
