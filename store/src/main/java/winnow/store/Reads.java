package winnow.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.State;
import winnow.replica.MemoryUse;
import winnow.replica.Replica;
import winnow.store.Metering.Job;
import winnow.store.objects.Header;
import winnow.store.repair.Bodies;
import winnow.store.repair.KnownDamage;

/** Answers gateways. All headers of one answer are looked up in one step of the loop. */
final class Reads {

  private static final long NO_VERSION = -1;
  private static final long[] NO_REFS = {};
  private static final byte[] NO_BODY = {};

  private final Replica replica;
  private final Contents contents;
  private final Bodies bodies;
  private final ObjectsAhead ahead;

  Reads(Replica replica, Contents contents, Bodies bodies) {
    this.replica = replica;
    this.contents = contents;
    this.bodies = bodies;
    ahead = new ObjectsAhead(replica, contents);
  }

  StoreCalls.ReadResult read(StoreCalls.Read request) {
    return answer(request, () -> lookUp(request));
  }

  StoreCalls.NewestRead readNewest(StoreCalls.ReadNewest request) {
    long before = replica.position();
    return new StoreCalls.NewestRead(before, read(request.read()));
  }

  StoreCalls.ReadResult readWhatFits(StoreCalls.ReadWhatFits request) {
    return answer(request.read(), () -> lookUp(narrow(request.read(), request.largest())));
  }

  private StoreCalls.ReadResult answer(
      StoreCalls.Read request, Supplier<Job<StoreCalls.ReadResult>> lookUp) {
    replica.awaitPosition(request.need());
    if (!replica.isDamaged()) {
      readAhead(request);
    }
    return contents
        .metering()
        .run(
            MemoryUse.ANSWERS,
            () ->
                KnownDamage.avoid(replica, lookUp).orElseThrow(() -> KnownDamage.refusal(replica)));
  }

  private void readAhead(StoreCalls.Read request) {
    if (request.whole()) {
      ahead.objects(request.ids(), request.at());
    } else {
      ahead.headers(request.ids(), request.at());
    }
  }

  private StoreCalls.Read narrow(StoreCalls.Read read, long largest) {
    LongArrayList fitting = new LongArrayList();
    long left = read.maxBytes();
    for (long id : read.ids()) {
      Header header = missing(id) == State.RECLAIMED ? null : contents.at(id, read.at());
      long bytes = header == null ? Long.MAX_VALUE : header.bytes(replica.rows());
      if (bytes <= Math.min(left, largest)) {
        fitting.add(id);
        left -= bytes;
      }
    }
    return new StoreCalls.Read(
        read.partition(), read.need(), read.at(), fitting.toLongArray(), read.maxBytes());
  }

  private Job<StoreCalls.ReadResult> lookUp(StoreCalls.Read request) {
    long oldest = replica.time().oldestSnapshot();
    if (request.at() < oldest) {
      return Job.of(new StoreCalls.TooOld(oldest));
    }
    @Nullable Header[] headers = new Header[request.ids().length];
    long bytes = 0;
    for (int i = 0; i < headers.length; i++) {
      long id = request.ids()[i];
      Header header = replica.reclaimed().contains(id) ? null : contents.at(id, request.at());
      headers[i] = header;
      bytes += header != null && request.whole() ? header.bytes(replica.rows()) : 0;
      if (request.whole() && bytes > request.maxBytes()) {
        return Job.of(new StoreCalls.TooLarge());
      }
    }
    return new Job<>(bytes, () -> build(request, headers));
  }

  private StoreCalls.ReadResult build(StoreCalls.Read request, @Nullable Header[] headers) {
    List<StoreCalls.Stored> objects = new ArrayList<>(headers.length);
    List<Header> present = new ArrayList<>(headers.length);
    for (int i = 0; i < headers.length; i++) {
      long id = request.ids()[i];
      Header header = headers[i];
      if (header == null) {
        objects.add(StoreCalls.Stored.missing(id, missing(id)));
      } else {
        long[] refs = request.whole() ? header.refs(replica.rows()) : NO_REFS;
        objects.add(
            new StoreCalls.Stored(
                id, State.PRESENT, header.version(), refs, NO_BODY, header.originalVersion()));
        present.add(header);
      }
    }
    if (request.whole()) {
      Iterator<byte[]> bytes;
      try {
        bytes = Arrays.asList(bodies.readUnlessLost(present)).iterator();
      } catch (Bodies.Lost e) {
        return new StoreCalls.Lost(String.valueOf(e.getMessage()));
      }
      objects.replaceAll(o -> o.state() == State.PRESENT ? o.withBody(bytes.next()) : o);
    }
    return new StoreCalls.Found(objects);
  }

  StoreCalls.Inspected inspect(StoreCalls.Inspect request) {
    replica.awaitPosition(request.need());
    ahead.references(request.withRefs());
    ahead.headers(request.withoutRefs(), Long.MAX_VALUE);
    return contents.metering().run(MemoryUse.ANSWERS, () -> lookUp(request));
  }

  private Job<StoreCalls.Inspected> lookUp(StoreCalls.Inspect request) {
    long refs = 0;
    for (int i = 0; i < request.withRefs().length; i++) {
      Header header = newest(request.withRefs()[i]);
      if (header != null && header.version() == request.versions()[i]) {
        refs += header.refCount(replica.rows());
      }
      if (refs > request.maxRefs()) {
        return Job.of(new StoreCalls.Inspected(replica.position(), List.of()));
      }
    }
    return new Job<>(Long.BYTES * refs, () -> build(request));
  }

  private StoreCalls.Inspected build(StoreCalls.Inspect request) {
    List<StoreCalls.Head> heads =
        new ArrayList<>(request.withRefs().length + request.withoutRefs().length);
    for (int i = 0; i < request.withRefs().length; i++) {
      heads.add(head(request.withRefs()[i], request.versions()[i]));
    }
    for (long id : request.withoutRefs()) {
      heads.add(head(id, NO_VERSION));
    }
    return new StoreCalls.Inspected(replica.position(), heads);
  }

  /** It has references only if the object has this version. */
  private StoreCalls.Head head(long id, long version) {
    Header header = newest(id);
    if (header == null) {
      return new StoreCalls.Head(missing(id), 0, 0, NO_REFS);
    }
    long[] refs = header.version() == version ? header.refs(replica.rows()) : NO_REFS;
    return new StoreCalls.Head(State.PRESENT, header.version(), header.body().size(), refs);
  }

  private @Nullable Header newest(long id) {
    return replica.reclaimed().contains(id) ? null : contents.headers().get(id);
  }

  private State missing(long id) {
    return replica.reclaimed().contains(id) ? State.RECLAIMED : State.ABSENT;
  }
}
