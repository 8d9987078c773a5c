package winnow.consensus;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;

/**
 * Ratis's file of its term and vote, written by one thread at a time. A candidate raises its term
 * without the lock under which its server answers other candidates and leaders. Both would then
 * write the same temporary file, and the slower would fail as if the disk had.
 */
record VoteFile(RaftServer.Division division, RaftStorageMetadataFile file)
    implements RaftStorageMetadataFile {

  /** Once the log is open, and before any election. Ratis has no public way to do this. */
  static void install(RaftServer.Division division) {
    RaftStorage storage = division.getRaftStorage();
    VoteFile votes = new VoteFile(division, storage.getMetadataFile());
    RaftStorage guarded =
        Reflection.newProxy(
            RaftStorage.class,
            (_, method, arguments) ->
                method.getName().equals("getMetadataFile")
                    ? votes
                    : method.invoke(storage, arguments));
    try {
      Internals.field(SegmentedRaftLog.class, "storage").set(division.getRaftLog(), guarded);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis keeps its storage elsewhere", e);
    }
  }

  @Override
  public RaftStorageMetadata getMetadata() throws IOException {
    return file.getMetadata();
  }

  /** A candidacy that was overtaken while it waited for the lock is over, and is not saved. */
  @Override
  public void persist(RaftStorageMetadata next) throws IOException {
    synchronized (division) {
      RaftStorageMetadata saved = file.getMetadata();
      boolean voted = !saved.getVotedFor().toString().isEmpty();
      if (next.getTerm() > saved.getTerm() || (next.getTerm() == saved.getTerm() && !voted)) {
        file.persist(next);
      }
    }
  }
}
