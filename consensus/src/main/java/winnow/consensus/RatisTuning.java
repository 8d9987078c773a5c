package winnow.consensus;

import com.google.common.net.HostAndPort;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import winnow.runtime.Heap;

/** Where Ratis's defaults do not suit. */
final class RatisTuning {
  /** The most that one message to a follower carries. */
  static final SizeInBytes APPEND_BYTES = SizeInBytes.valueOf(2L * EntryChunks.MAX_BYTES);

  static final int CACHED_SEGMENTS = 16;

  private static final int APPENDS_IN_FLIGHT = 16;
  private static final int ELECTION_MIN_MS = 500;
  private static final int ELECTION_MAX_MS = 900;

  private RatisTuning() {}

  static RaftProperties properties(RatisConsensus.Settings settings) {
    RaftProperties properties = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(properties, List.of(settings.folder().toFile()));
    transport(properties, RatisConsensus.Settings.raftAddress(settings.self()));
    elections(properties);
    log(properties);
    // A newcomer counts from here on, and in a ledger of two no commit can overtake it.
    RaftServerConfigKeys.setStagingCatchupGap(properties, 32);
    // The ledger bounds what it has in flight, and never sends a request twice.
    RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf("1GB"));
    RaftServerConfigKeys.Write.setElementLimit(properties, 65_536);
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, millis(1000));
    return properties;
  }

  private static void transport(RaftProperties properties, HostAndPort address) {
    RaftConfigKeys.Rpc.setType(properties, new GatedTransport.Type());
    GrpcConfigKeys.Server.setHost(properties, address.getHost());
    GrpcConfigKeys.Server.setPort(properties, address.getPort());
    GrpcConfigKeys.setFlowControlWindow(properties, SizeInBytes.valueOf("8MB"));
    GrpcConfigKeys.Server.setLeaderOutstandingAppendsMax(properties, APPENDS_IN_FLIGHT);
    Log.Appender.setBufferByteLimit(properties, APPEND_BYTES);
    Log.Appender.setWaitTimeMin(properties, TimeDuration.ZERO);
    Log.Appender.setRetryPolicy(properties, "1ms,10, 100ms," + Integer.MAX_VALUE / 2);
    Log.Appender.setInstallSnapshotEnabled(properties, false);
  }

  private static void elections(RaftProperties properties) {
    Rpc.setTimeoutMin(properties, millis(ELECTION_MIN_MS));
    Rpc.setTimeoutMax(properties, millis(ELECTION_MAX_MS));
    // A leader that lost touch may hold the only log that can win; by default it sits out for 10 s.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, millis(1000));
    // By default a process that was frozen for a minute closes its server for good.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(365, TimeUnit.DAYS));
  }

  private static void log(RaftProperties properties) {
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("4MB"));
    Log.setSegmentCacheNumMax(properties, CACHED_SEGMENTS);
    Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf(Heap.ofThisJvm().scaled(64 << 20)));
    Log.setQueueByteLimit(properties, SizeInBytes.valueOf("256MB"));
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf("4MB"));
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf("256KB"));
    Log.setPurgeGap(properties, 1);
    Log.setLogMetadataEnabled(properties, false);
    // Composed appends reach the log after the call returns, where the gate cannot order them.
    Log.setAppendEntriesComposeEnabled(properties, false);
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
