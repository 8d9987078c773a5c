package winnow.database.store.bulk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import winnow.database.store.BulkCalls;
import winnow.database.store.Contents;
import winnow.database.store.StoreTuning;
import winnow.database.store.objects.Header;
import winnow.database.store.objects.HeaderPage;
import winnow.database.store.objects.OldVersions;
import winnow.database.store.repair.Bodies;
import winnow.model.IdSet;
import winnow.model.log.Write;
import winnow.replica.Reclaimed;
import winnow.replica.Replica;

/**
 * Serves the stream of objects from which copies, exports and backups are made. It keeps nothing
 * between calls and holds nothing back, so any copy can answer any call, and what has died is left
 * out.
 */
public final class Outlet {
  private static final int MAX_BLOCKS = 256;

  private final Replica replica;
  private final Contents contents;
  private final Bodies bodies;
  private final StoreTuning.Reading tuning;

  public Outlet(Replica replica, Contents contents, Bodies bodies) {
    this.replica = replica;
    this.contents = contents;
    this.bodies = bodies;
    tuning = contents.tuning().reading();
  }

  public BulkCalls.Objects objects(BulkCalls.GetObjects request) {
    replica.awaitPosition(request.at());
    replica.paceIdly();
    long position = replica.position();
    List<Header> headers = new ArrayList<>();
    long next = list(request, headers);
    IdSet lost = lostAmong(headers);
    byte[][] bytes = request.repaired() ? soundOrEmpty(headers) : bodies.readAsIs(headers);
    return new BulkCalls.Objects(versions(headers, bytes), next, position, lost);
  }

  /** It is not paced, since a backup that falls out of the window loses these versions. */
  public BulkCalls.Written written(BulkCalls.GetWritten request) {
    long[] ids = request.ids();
    replica.awaitPosition(request.tids()[ids.length - 1]);
    List<Header> headers = new ArrayList<>();
    int most = Math.min(ids.length, tuning.streamObjects());
    int answered = 0;
    for (long size = 0; answered < most && size < tuning.streamBytes(); answered++) {
      Header header = bodies.readable(ids[answered], request.tids()[answered]).orElse(null);
      if (header != null) {
        long[] refs = header.refs(replica.rows());
        headers.add(new Header(header.id(), header.version(), header.body(), refs));
        size += Write.bytes(refs, header.body().size());
      }
    }
    IdSet lost = lostAmong(headers);
    return new BulkCalls.Written(versions(headers, soundOrEmpty(headers)), answered, lost);
  }

  public BulkCalls.OldVersions oldVersions(BulkCalls.GetOldVersions request) {
    replica.awaitPosition(request.need());
    replica.paceIdly();
    long position = replica.position();
    List<OldVersions.Listed> listed =
        contents.oldVersions().list(request.from(), tuning.streamObjects());
    List<OldVersions.Listed> wanted = new ArrayList<>();
    byte[] next = {};
    long size = 0;
    for (int i = 0; i < listed.size() && size < tuning.streamBytes(); i++) {
      OldVersions.Listed old = listed.get(i);
      next = old.nextKey();
      if (request.stripe().has(old.header().id())
          && old.header().version() <= request.at()
          && old.replacedAt() > replica.time().oldestSnapshot()
          && !replica.reclaimed().contains(old.header().id())) {
        wanted.add(old);
        size += Write.bytes(old.refs().middle(), old.header().body().size());
      }
    }
    byte[][] bytes = bodies.readAsIs(wanted.stream().map(OldVersions.Listed::header).toList());
    List<BulkCalls.OldVersion> versions = new ArrayList<>();
    for (int i = 0; i < bytes.length; i++) {
      OldVersions.Listed old = wanted.get(i);
      Header header = old.header();
      versions.add(
          new BulkCalls.OldVersion(
              header.id(),
              header.version(),
              old.replacedAt(),
              old.refs(),
              header.body().checksum(),
              bytes[i]));
    }
    return new BulkCalls.OldVersions(versions, next, position);
  }

  public BulkCalls.Gone reclaimed(BulkCalls.GetReclaimed request) {
    Reclaimed reclaimed = replica.checkpoint(request.marker()).reclaimed();
    return new BulkCalls.Gone(reclaimed.from(request.from(), MAX_BLOCKS));
  }

  /** Adds headers that hold their references, so that they outlast a wait. Returns the next id. */
  private long list(BulkCalls.GetObjects request, List<Header> headers) {
    contents.headers().flush();
    long snapshot = Math.max(request.at(), replica.time().oldestSnapshot());
    long[] size = {0};
    return HeaderPage.walk(
        replica.rows(),
        request.from(),
        request.stripe()::has,
        tuning.streamObjects(),
        newest -> {
          Header header =
              newest.version() <= request.after() || replica.reclaimed().contains(newest.id())
                  ? null
                  : OldVersions.at(replica.rows(), newest, snapshot);
          if (header != null
              && header.version() > request.after()
              && header.version() <= request.at()) {
            long[] refs = header.refs(replica.rows());
            headers.add(new Header(header.id(), header.version(), header.body(), refs));
            size[0] += Write.bytes(refs, header.body().size());
          }
          return headers.size() < tuning.streamObjects() && size[0] < tuning.streamBytes();
        });
  }

  private List<BulkCalls.Version> versions(List<Header> headers, byte[][] bytes) {
    List<BulkCalls.Version> versions = new ArrayList<>();
    for (int i = 0; i < bytes.length; i++) {
      Header header = headers.get(i);
      var item = new BulkCalls.Item(header.id(), header.refs(replica.rows()), bytes[i]);
      versions.add(new BulkCalls.Version(item, header.version(), header.body().checksum()));
    }
    return versions;
  }

  private IdSet lostAmong(List<Header> headers) {
    return IdSet.of(headers.stream().filter(bodies::isLost).mapToLong(Header::id).toArray());
  }

  private byte[][] soundOrEmpty(List<Header> headers) {
    Set<Header> unreadable = headers.stream().filter(bodies::isLost).collect(Collectors.toSet());
    List<Header> others = headers.stream().filter(it -> !unreadable.contains(it)).toList();
    Iterator<byte[]> sound = Arrays.asList(bodies.read(others)).iterator();
    return headers.stream()
        .map(header -> unreadable.contains(header) ? new byte[0] : sound.next())
        .toArray(byte[][]::new);
  }
}
