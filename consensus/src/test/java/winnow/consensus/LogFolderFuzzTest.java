package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.model.LedgerMembers;
import winnow.runtime.Consensus.Place;

/** Whatever happens to the bytes of a member's files, it starts, with a prefix of its log. */
class LogFolderFuzzTest {
  private static final int ROUNDS = 200;

  @TempDir Path root;

  @Test
  void garbledFilesLeaveAPrefixAndTheLossOfAClosedSegmentIsReported() throws IOException {
    Members members = Members.started(root, 3);
    members.commit("second");
    members.awaitAgreement();
    members.stop(0);
    members.start(0);
    members.commit("in a second segment");
    members.awaitAgreement();
    members.close();
    Map<Path, byte[]> sound = contents(members.folder(0));
    Path current = members.segments(0).getFirst().getParent();
    List<Segment> whole = Segment.readAll(current);
    var settings =
        new RatisConsensus.Settings(
            members.folder(0), "cluster", members.addresses.getFirst(), members.addresses, null);
    List<Path> targets = new ArrayList<>(members.segments(0));
    targets.add(current.resolve("raft-meta"));

    int reported = 0;
    for (int seed = 0; seed < ROUNDS; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      MoreFiles.deleteDirectoryContents(current);
      for (var file : sound.entrySet()) {
        Files.write(file.getKey(), file.getValue());
      }
      Path target = targets.get(random.nextInt(targets.size()));
      Files.write(target, garble(sound.get(target), random));

      boolean damaged =
          new LogFolder(settings, new MemberFile(settings))
              .reconcile(Place.START, LedgerMembers.NONE);

      List<Segment> left = Segment.readAll(current);
      long last = left.isEmpty() ? -1 : left.getLast().last();
      assertThat(left.stream().mapToLong(each -> each.last() - each.first() + 1).sum())
          .as("entries left by seed %d", seed)
          .isEqualTo(last + 1);
      assertThat(damaged || last >= whole.getFirst().last()).as("seed %d", seed).isTrue();
      reported += damaged ? 1 : 0;
    }
    assertThat(reported).isBetween(1, ROUNDS - 1);
  }

  private static byte[] garble(byte[] sound, SplittableRandom random) {
    if (random.nextInt(5) == 0) {
      return Arrays.copyOf(sound, random.nextInt(sound.length));
    }
    byte[] bytes = sound.clone();
    int from = random.nextInt(bytes.length);
    int to = Math.min(bytes.length, from + random.nextInt(1, 7));
    byte[] fills = {0, -1, (byte) random.nextInt()};
    Arrays.fill(bytes, from, to, fills[random.nextInt(fills.length)]);
    return bytes;
  }

  private static Map<Path, byte[]> contents(Path folder) throws IOException {
    Map<Path, byte[]> contents = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        contents.put(file, Files.readAllBytes(file));
      }
    }
    return contents;
  }
}
