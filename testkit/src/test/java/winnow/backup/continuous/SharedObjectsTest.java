package winnow.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.client.WinnowClient;
import winnow.model.IdSet;
import winnow.testkit.TestCluster;

/** {@link DeletedAmong} with a real database's answers. */
class SharedObjectsTest {
  @TempDir Path scratch;

  @Test
  void thousandsOfLiveDocumentsTakeAFewExplanations() {
    try (TestCluster live = TestCluster.throwaway(scratch, TestCluster.smallest())) {
      WinnowClient client = live.client();
      IdSet shared = new IdSet();
      for (int i = 0; i < 50; i++) {
        linkAFolder(client).forEach(shared::add);
      }
      long orphan = client.transact(tx -> tx.create(List.of(), ByteString.EMPTY)).value();
      AtomicInteger explained = new AtomicInteger();
      var search =
          new DeletedAmong(
              shared,
              id -> {
                explained.incrementAndGet();
                return client.explain(id);
              },
              ids -> DeletedAmong.readWhatFits(client, ids));

      assertThat(search.find()).isEqualTo(new IdSet());
      assertThat(explained.get()).isLessThan(100);

      shared.add(orphan);
      assertThat(new DeletedAmong(shared, client).find()).isEqualTo(IdSet.of(orphan));
    }
  }

  private static List<Long> linkAFolder(WinnowClient client) {
    return client
        .transact(
            tx -> {
              List<Long> documents =
                  Stream.generate(() -> tx.create(List.of(), ByteString.EMPTY)).limit(100).toList();
              tx.link(0, tx.create(documents, ByteString.EMPTY));
              return documents;
            })
        .value();
  }
}
