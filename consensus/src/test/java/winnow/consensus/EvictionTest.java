package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.AwaitToRun;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;

class EvictionTest {
  @TempDir Path root;

  @Test
  void largeEntriesDoNotPileUpInTheLeadersCacheWhileAFollowerIsDown() throws IOException {
    try (Members members = Members.started(root, 3)) {
      members.stop(members.follower());

      for (int i = 0; i < 3; i++) {
        members.commit(ByteBuffer.allocate(Members.HUGE_ENTRY_BYTES).putInt(i).array());
      }

      int leader = members.leader();
      assertThat(members.segments(leader)).hasSizeGreaterThan(4 * RatisTuning.CACHED_SEGMENTS);
      members.await(
          "the leader's cache to shrink to its bound",
          () -> cachedSegments(members.node(leader)) <= RatisTuning.CACHED_SEGMENTS);
    }
  }

  @Test
  void segmentsThatCloseByAgeDoNotPileUpInAFollowersCache() throws IOException {
    try (Members members = Members.started(root, 3)) {
      int follower = members.follower();
      RaftLog log = members.node(follower).consensus.log().division().getRaftLog();
      SegmentRoller roller = new SegmentRoller();
      for (int i = 0; i < 2 * RatisTuning.CACHED_SEGMENTS; i++) {
        members.commit("entry " + i);
        members.awaitAgreement();
        roller.rollIfOld(log, 0);
        roller.rollIfOld(log, 60_000);
      }
      assertThat(members.segments(follower)).hasSizeGreaterThan(RatisTuning.CACHED_SEGMENTS + 8);

      members.await(
          "the follower's cache to shrink to its bound",
          () -> cachedSegments(members.node(follower)) <= RatisTuning.CACHED_SEGMENTS);
    }
  }

  /** Ratis closes a log under this lock, and waits there for the thread that trims. */
  @Test
  void theTrimmingThreadEndsWhileATrimWaitsForTheLogsLock() throws Exception {
    try (Members members = Members.started(root, 1)) {
      var log = (SegmentedRaftLog) members.node(0).consensus.log().division().getRaftLog();
      var trimmer = FieldSupport.extraction().fieldValue("cacheEviction", AwaitToRun.class, log);
      var lock = FieldSupport.extraction().fieldValue("lock", ReentrantReadWriteLock.class, log);
      Field bound = Internals.field(invoke(log, "getRaftLogCache").getClass(), "maxCachedSegments");
      try (var _ = log.writeLock()) {
        bound.setInt(invoke(log, "getRaftLogCache"), -1);
        // The member's own upkeep is the first to wait.
        members.await("the upkeep", lock::hasQueuedThreads);
        int waiting = lock.getQueueLength();
        Members.waitUntil(
            "a trim",
            () -> {
              trimmer.signal();
              return lock.getQueueLength() > waiting;
            });

        assertThat(Thread.startVirtualThread(trimmer::close).join(Duration.ofSeconds(30))).isTrue();
      }
    }
  }

  /** Ratis's own count, and not the test of fullness that the trim goes by. */
  private static long cachedSegments(Node node) {
    Object cache = invoke(node.consensus.log().division().getRaftLog(), "getRaftLogCache");
    return (long) invoke(cache, "getCachedSegmentNum");
  }

  private static Object invoke(Object target, String name) {
    return ReflectionSupport.invokeMethod(
        ReflectionSupport.findMethod(target.getClass(), name).orElseThrow(), target);
  }
}
