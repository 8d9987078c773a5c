package winnow.collector.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.model.SortedIds;

class LinkEditorTest {
  private static final long OWNER = 7;

  private final Unbuffered stored = new Unbuffered();
  private final LinkEditor editor =
      new LinkEditor(stored, LinkChunks.REFERRERS, new CollectorTuning(1, 4, 1, 1, 1, 1, 1, 1, 1));

  @Test
  void chunksThatSplitAndVanishHoldOneSet() {
    var random = new SplittableRandom(1);
    TreeSet<Long> ids = new TreeSet<>();
    Links links = Links.NONE;
    for (int edit = 0; edit < 5_000; edit++) {
      long[] id = {random.nextLong(60)};
      boolean adds = edit / 200 % 2 == 0;
      if (adds && ids.add(id[0])) {
        links = editor.add(OWNER, links, id);
      } else if (!adds && ids.remove(id[0])) {
        links = editor.remove(OWNER, links, id);
      }
      assertThat(LongStream.of(editor.chunks().list(OWNER, links, 0, 100)))
          .containsExactlyElementsOf(ids);
      assertThat(links.count()).isEqualTo(ids.size());
    }
  }

  @Test
  void anyIdsCanBeTakenOutOfAChunkAtOnce() {
    var random = new SplittableRandom(2);
    for (int round = 0; round < 2_000; round++) {
      long stride = random.nextBoolean() ? 1 : Long.MAX_VALUE / 13;
      long[] ids =
          SortedIds.of(random.longs(random.nextInt(12), 0, 12).map(i -> i * stride).toArray());
      long[] unwanted =
          SortedIds.of(random.longs(random.nextInt(12), 0, 13).map(i -> i * stride).toArray());
      int from = random.nextInt(unwanted.length + 1);

      var after =
          new LinkChunks.Chunk(0, LinkChunks.encode(ids)).without(unwanted, from, unwanted.length);

      long[] left = SortedIds.minus(ids, Arrays.copyOfRange(unwanted, from, unwanted.length));
      assertThat(after.bytes()).isEqualTo(LinkChunks.encode(left));
    }
  }

  @Test
  void aChunkThatWasEditedBeforeIsFoundWithoutAScan() {
    Links links = editor.add(OWNER, Links.NONE, LongStream.range(0, 400).toArray());
    for (long id = 0; id < 400; id += 4) {
      links = editor.remove(OWNER, links, new long[] {id});
    }
    stored.scans = 0;

    for (long id = 1; id < 400; id += 4) {
      links = editor.remove(OWNER, links, new long[] {id});
    }

    assertThat(links.count()).isEqualTo(200);
    assertThat(stored.scans).isZero();
  }
}
