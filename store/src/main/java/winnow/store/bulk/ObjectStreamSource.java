package winnow.store.bulk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import winnow.model.IdSet;
import winnow.model.Position;
import winnow.model.Role;
import winnow.replica.MemoryUse;
import winnow.replica.Reclaimed;
import winnow.replica.Replica;
import winnow.store.BulkCalls;
import winnow.store.Contents;
import winnow.store.Metering.Job;
import winnow.store.ObjectsAhead;
import winnow.store.StoreTuning;
import winnow.store.objects.Header;
import winnow.store.objects.HeaderPage;
import winnow.store.objects.OldList;
import winnow.store.objects.OldRow;
import winnow.store.objects.OldVersions;
import winnow.store.repair.Bodies;
import winnow.store.repair.KnownDamage;

/**
 * Serves the stream of objects from which copies, exports and backups are made. It keeps nothing
 * between calls and holds nothing back, so any copy can answer any call, and what has died is left
 * out.
 */
public final class ObjectStreamSource {
  private static final int MAX_BLOCKS = 256;

  /** About so many, in an aged database. */
  private static final int OBJECTS_A_PAGE = 8;

  private final Replica replica;
  private final Contents contents;
  private final Bodies bodies;
  private final StoreTuning.Reading tuning;

  public ObjectStreamSource(Replica replica, Contents contents, Bodies bodies) {
    this.replica = replica;
    this.contents = contents;
    this.bodies = bodies;
    tuning = contents.tuning().reading();
  }

  public BulkCalls.Objects objects(BulkCalls.GetObjects request) {
    replica.awaitPosition(request.at());
    readAhead(ahead -> ahead.pages(request.from(), tuning.streamObjects() / OBJECTS_A_PAGE));
    pace();
    return metered(most -> lookUp(request, most));
  }

  /** It is not paced, since a backup that falls out of the window loses these versions. */
  public BulkCalls.Written written(BulkCalls.GetWritten request) {
    replica.awaitPosition(Arrays.stream(request.tids()).max().orElseThrow());
    readAhead(
        ahead ->
            ahead.objects(
                Arrays.copyOf(
                    request.ids(), Math.min(request.ids().length, tuning.streamObjects())),
                Long.MAX_VALUE));
    return metered(most -> lookUp(request, most));
  }

  public BulkCalls.OldVersions oldVersions(BulkCalls.GetOldVersions request) {
    replica.awaitPosition(request.need());
    pace();
    return metered(most -> lookUp(request, most));
  }

  /** It is paced as work that is due, since the caller's erasure waits for it. */
  public BulkCalls.Changed changed(BulkCalls.GetChanged request) {
    replica.awaitPosition(request.need());
    replica.pace(0);
    return metered(most -> lookUp(request, most));
  }

  public BulkCalls.Gone reclaimed(BulkCalls.GetReclaimed request) {
    Reclaimed reclaimed = replica.checkpoint(request.marker()).reclaimed();
    return new BulkCalls.Gone(reclaimed.from(request.from(), MAX_BLOCKS));
  }

  /** With two of its stores down, a partition keeps the log from being cut until it is copied. */
  private void pace() {
    var holders = replica.cluster().topology().copies(Role.STORE, replica.partition());
    if (holders.stream().filter(node -> !node.up()).count() >= 2) {
      replica.pace(0);
    } else {
      replica.paceIdly();
    }
  }

  /** Damaged rows are left to {@link #intact}. */
  private void readAhead(Consumer<ObjectsAhead> read) {
    if (!replica.isDamaged()) {
      read.accept(new ObjectsAhead(replica, contents));
    }
  }

  private <T> T metered(IntFunction<Job<T>> lookUp) {
    return contents.metering().run(MemoryUse.ANSWERS, tuning.streamBytes(), () -> intact(lookUp));
  }

  /** Looks up fewer rows until they are all sound, and leaves the damaged ones to another copy. */
  private <T> Job<T> intact(IntFunction<Job<T>> lookUp) {
    for (int most = tuning.streamObjects(); most > 0; most /= 2) {
      int count = most;
      Optional<Job<T>> job = KnownDamage.avoid(replica, () -> lookUp.apply(count));
      if (job.isPresent()) {
        return job.get();
      }
    }
    throw KnownDamage.refusal(replica);
  }

  /** In a damaged copy, it meets now what reading the references would meet later. */
  private long measure(Header header) {
    if (replica.isDamaged()) {
      header.withRefs(replica.rows());
    }
    return header.bytes(replica.rows());
  }

  private Job<BulkCalls.Objects> lookUp(BulkCalls.GetObjects request, int most) {
    contents.headers().flush();
    Position position = replica.place();
    Answer<Header> answer = new Answer<>(request.onlySmall());
    long after =
        HeaderPage.walk(
            replica.rows(),
            request.from(),
            request.stripe()::has,
            most,
            newest -> {
              Header header = wantedVersion(request, newest);
              return header == null || answer.add(header, measure(header));
            });
    long next = answer.leftOut == null ? after : answer.leftOut.id();
    return new Job<>(
        answer.bytes,
        () -> {
          List<Header> headers = withRefs(answer.items);
          IdSet lost = lostAmong(headers);
          byte[][] bytes = request.repaired() ? soundOrEmpty(headers) : bodies.readAsIs(headers);
          return new BulkCalls.Objects(versions(headers, bytes), next, position, lost);
        });
  }

  private Job<BulkCalls.Changed> lookUp(BulkCalls.GetChanged request, int most) {
    contents.headers().flush();
    IdSet ids = new IdSet();
    long next =
        HeaderPage.walk(
            replica.rows(),
            request.from(),
            _ -> true,
            most,
            newest -> {
              if (newest.version() > request.after()) {
                ids.add(newest.id());
              }
              return true;
            });
    var answer = new BulkCalls.Changed(ids, next, replica.place());
    return new Job<>(0, () -> answer);
  }

  private @Nullable Header wantedVersion(BulkCalls.GetObjects request, Header newest) {
    if (newest.version() <= request.after() || replica.reclaimed().contains(newest.id())) {
      return null;
    }
    long snapshot = Math.max(request.at(), replica.time().oldestSnapshot());
    Header header = contents.oldVersions().at(newest, snapshot);
    return header != null && header.version() > request.after() && header.version() <= request.at()
        ? header
        : null;
  }

  private Job<BulkCalls.Written> lookUp(BulkCalls.GetWritten request, int most) {
    Answer<Header> answer = new Answer<>(false);
    List<BulkCalls.Edit> edits = new ArrayList<>();
    Header last = null;
    long editBytes = 0;
    int taken = 0;
    for (;
        editBytes < tuning.streamBytes() && taken < Math.min(request.ids().length, most);
        taken++) {
      Header header = bodies.readable(request.ids()[taken], request.tids()[taken]).orElse(null);
      OldList.Change edit =
          header == null || last == null ? null : editBetween(last, header).orElse(null);
      if (edit != null) {
        edits.add(new BulkCalls.Edit(answer.items.size() - 1, request.tids()[taken], edit));
        editBytes += (long) Long.BYTES * edit.size();
      } else if (header != null && !answer.add(header, measure(header))) {
        break;
      }
      last = header;
    }
    int answered = taken;
    Position position = replica.place();
    return new Job<>(
        answer.bytes + editBytes,
        () -> {
          List<Header> headers = withRefs(answer.items);
          IdSet lost = lostAmong(headers);
          return new BulkCalls.Written(
              versions(headers, soundOrEmpty(headers)), edits, answered, position, lost);
        });
  }

  /** Empty unless one small edit leads from the one to the other, whose body it can stand for. */
  private Optional<OldList.Change> editBetween(Header earlier, Header later) {
    boolean follows =
        earlier.id() == later.id()
            && earlier.replaced() != null
            && earlier.replaced().at() == later.version();
    return follows && !bodies.isLost(earlier)
        ? contents.oldVersions().replacedAt(later.id(), later.version()).flatMap(OldRow::edit)
        : Optional.empty();
  }

  private Job<BulkCalls.OldVersions> lookUp(BulkCalls.GetOldVersions request, int most) {
    Position position = replica.place();
    OldVersions.Page page =
        contents
            .oldVersions()
            .list(request.from(), request.stripe()::has, most, tuning.streamBytes());
    Answer<OldRow> answer = new Answer<>(request.onlySmall());
    for (OldRow old : page.rows()) {
      if (old.header().version() <= request.at()
          && old.replacedAt() > request.since()
          && replica.time().mayWantReplacedAt(old.replacedAt())
          && !replica.reclaimed().contains(old.header().id())
          && !answer.add(old, old.decodedBytes())) {
        break;
      }
    }
    byte[] next = answer.leftOut == null ? page.next().orElse(new byte[0]) : answer.leftOut.key();
    return new Job<>(
        answer.bytes,
        () -> new BulkCalls.OldVersions(read(answer.items, request.since()), next, position));
  }

  private List<BulkCalls.OldVersion> read(List<OldRow> rows, long since) {
    List<Header> lacking =
        rows.stream().map(OldRow::header).filter(it -> it.version() > since).toList();
    Iterator<byte[]> bytes = Arrays.asList(bodies.readAsIs(lacking)).iterator();

    List<BulkCalls.OldVersion> versions = new ArrayList<>();
    for (OldRow old : rows) {
      Header header = old.header();
      versions.add(
          new BulkCalls.OldVersion(
              header.id(),
              header.version(),
              old.replacedAt(),
              old.list(),
              header.body().checksum(),
              header.version() > since ? bytes.next() : new byte[0],
              header.originalVersion(),
              old.isPlain(),
              old.isPlain() ? 0 : contents.oldVersions().windowEndMs(old.replacedAt())));
    }
    return versions;
  }

  private List<Header> withRefs(List<Header> headers) {
    return headers.stream().map(header -> header.withRefs(replica.rows())).toList();
  }

  private List<BulkCalls.Version> versions(List<Header> headers, byte[][] bytes) {
    List<BulkCalls.Version> versions = new ArrayList<>();
    for (int i = 0; i < bytes.length; i++) {
      Header header = headers.get(i);
      var item =
          new BulkCalls.Item(
              header.id(), header.refs(replica.rows()), bytes[i], header.originalVersion());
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

  /** The versions for one answer: as many as fit its usual size, or one that is larger. */
  private final class Answer<T> {
    final List<T> items = new ArrayList<>();
    final boolean onlySmall;
    long bytes;
    @Nullable T leftOut;

    Answer(boolean onlySmall) {
      this.onlySmall = onlySmall;
    }

    /** False if there is no room for it, and the next answer must begin with it. */
    boolean add(T item, long size) {
      boolean fits = items.size() < tuning.streamObjects() && bytes + size <= tuning.streamBytes();
      if (!fits && (onlySmall || !items.isEmpty())) {
        leftOut = item;
        return false;
      }
      bytes += size;
      return items.add(item);
    }
  }
}
