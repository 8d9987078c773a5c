package winnow.database.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.database.store.objects.Header;
import winnow.database.store.repair.Bodies;
import winnow.model.log.Write;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.State;
import winnow.replica.Replica;

/** Answers gateways. All headers of one answer are looked up in one step of the loop. */
final class Reads {
  /** An answer is held as it was read, in the encoder's growing buffer, and as it is sent. */
  private static final int COPIES = 4;

  private static final long[] NO_REFS = {};
  private static final byte[] NO_BODY = {};

  private final Replica replica;
  private final Contents contents;
  private final Bodies bodies;

  Reads(Replica replica, Contents contents, Bodies bodies) {
    this.replica = replica;
    this.contents = contents;
    this.bodies = bodies;
  }

  StoreCalls.ReadResult read(StoreCalls.Read request) {
    replica.awaitPosition(request.need());
    long allowed = Math.min(request.maxBytes(), contents.tuning().reading().smallAnswerBytes());
    StoreCalls.ReadResult result = read(request, allowed);
    if (result instanceof StoreCalls.TooLarge && allowed < request.maxBytes()) {
      long bytes = answerBytes(request);
      if (bytes <= request.maxBytes()) {
        // A body may be freed during the wait for memory, so the headers are looked up after it.
        return replica.withMemory(COPIES * bytes, () -> read(request, request.maxBytes()));
      }
    }
    return result;
  }

  /** It stops counting once the request's limit is passed. */
  private long answerBytes(StoreCalls.Read request) {
    long bytes = 0;
    for (int i = 0; i < request.ids().length && bytes <= request.maxBytes(); i++) {
      Header header = visible(request.ids()[i], request.at());
      bytes += header == null ? 0 : Write.bytes(header.refs(replica.rows()), header.body().size());
    }
    return bytes;
  }

  private @Nullable Header visible(long id, long at) {
    return replica.reclaimed().contains(id) ? null : contents.at(id, at);
  }

  private StoreCalls.ReadResult read(StoreCalls.Read request, long maxBytes) {
    long oldest = replica.time().oldestSnapshot();
    if (request.at() < oldest) {
      return new StoreCalls.TooOld(oldest);
    }
    List<StoreCalls.Stored> objects = new ArrayList<>(request.ids().length);
    List<Header> present = new ArrayList<>(request.ids().length);
    long size = 0;
    for (long id : request.ids()) {
      Header header = visible(id, request.at());
      if (header == null) {
        objects.add(StoreCalls.Stored.missing(id, missing(replica.reclaimed().contains(id))));
        continue;
      }
      if (!request.whole()) {
        objects.add(new StoreCalls.Stored(id, State.PRESENT, header.version(), NO_REFS, NO_BODY));
        continue;
      }
      long[] refs = header.refs(replica.rows());
      size += Write.bytes(refs, header.body().size());
      if (size > maxBytes) {
        return new StoreCalls.TooLarge();
      }
      objects.add(new StoreCalls.Stored(id, State.PRESENT, header.version(), refs, NO_BODY));
      present.add(header);
    }
    Iterator<byte[]> bytes = Arrays.asList(bodies.read(present)).iterator();
    objects.replaceAll(
        o ->
            o.state() == State.PRESENT && request.whole()
                ? new StoreCalls.Stored(o.id(), o.state(), o.version(), o.refs(), bytes.next())
                : o);
    return new StoreCalls.Found(objects);
  }

  StoreCalls.Inspected inspect(StoreCalls.Inspect request) {
    replica.awaitPosition(request.need());
    List<StoreCalls.Head> heads =
        new ArrayList<>(request.withRefs().length + request.withoutRefs().length);
    long refs = 0;
    for (long id : request.withRefs()) {
      heads.add(head(id, true));
      refs += heads.getLast().refs().length;
      if (refs > request.maxRefs()) {
        return new StoreCalls.Inspected(replica.position(), List.of());
      }
    }
    for (long id : request.withoutRefs()) {
      heads.add(head(id, false));
    }
    return new StoreCalls.Inspected(replica.position(), heads);
  }

  private StoreCalls.Head head(long id, boolean withRefs) {
    boolean reclaimed = replica.reclaimed().contains(id);
    Header header = reclaimed ? null : contents.headers().get(id);
    if (header == null) {
      return new StoreCalls.Head(missing(reclaimed), 0, 0, NO_REFS);
    }
    long[] refs = withRefs ? header.refs(replica.rows()) : NO_REFS;
    return new StoreCalls.Head(State.PRESENT, header.version(), header.body().size(), refs);
  }

  private static State missing(boolean reclaimed) {
    return reclaimed ? State.RECLAIMED : State.ABSENT;
  }
}
