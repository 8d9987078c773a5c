package winnow.testkit.chaos.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.testkit.chaos.record.Digest;
import winnow.testkit.chaos.record.Entry;
import winnow.v1.CommitReply;
import winnow.v1.CommitRequest;
import winnow.v1.Failure;
import winnow.v1.ReadReply;
import winnow.v1.StoredObject;

/**
 * Decides from all its attempts whether each request committed. An unanswered attempt is settled by
 * the answer to a repeat, or else by a read that shows one of its bodies. One that is never seen is
 * taken not to have committed; if it did, the last look finds its traces.
 */
final class Outcomes {
  /** One request id with one content. */
  static final class Request {
    private final ByteString content;
    private final @Nullable Request namesake;
    long firstSent = Long.MAX_VALUE;
    long firstKnown = Long.MAX_VALUE;
    long tid;
    private boolean refused;
    private boolean unanswered;

    private Request(ByteString content, @Nullable Request namesake) {
      this.content = content;
      this.namesake = namesake;
    }

    CommitRequest content() {
      try {
        return CommitRequest.parseFrom(content);
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException(e);
      }
    }

    /** A write may keep the body that it found, which is then no sign of it. */
    private boolean replaces(StoredObject seen) {
      return content().getWritesList().stream()
          .anyMatch(
              write -> write.getId() == seen.getId() && write.getVersion() == seen.getVersion());
    }

    private Stream<Request> withNamesakes() {
      return Stream.iterate(this, Objects::nonNull, request -> request.namesake);
    }
  }

  private record Body(long id, long digest) {}

  private final Verdict verdict;
  private final Map<String, Request> byId = new HashMap<>();

  private final ListMultimap<Long, Request> editors = ArrayListMultimap.create();

  /** Nearly in the order of their TIDs, which makes sorting millions of them cheap. */
  private final List<Request> all = new ArrayList<>();

  Outcomes(Verdict verdict) {
    this.verdict = verdict;
  }

  void attempt(Entry.Call call, CommitRequest sent) {
    ByteString content = sent.toByteString();
    Request newest = byId.get(sent.getRequestId());
    List<Request> earlier = newest == null ? List.of() : newest.withNamesakes().toList();
    Request request =
        earlier.stream()
            .filter(each -> each.content.equals(content))
            .findAny()
            .orElseGet(() -> new Request(content, newest));
    if (!earlier.contains(request)) {
      byId.put(sent.getRequestId(), request);
      all.add(request);
      sent.getEditsList().forEach(edit -> editors.put(edit.getId(), request));
    }
    request.firstSent = Math.min(request.firstSent, call.sent());
    long tid = call.reply() instanceof CommitReply reply ? reply.getTid() : 0;
    if (leavesOpen(call.reply())) {
      request.unanswered = true;
      return;
    }
    if (!earlier.isEmpty()) {
      boolean agrees =
          request.tid != 0
              ? tid == request.tid
              : tid == 0 || (!request.refused && earlier.stream().allMatch(each -> each.tid == 0));
      verdict.test(
          Promise.AT_MOST_ONCE,
          agrees,
          () ->
              "at %s request %s got {%s}; its earlier outcomes were TIDs %s (0 is none)"
                  .formatted(
                      Verdict.time(call.received()),
                      sent.getRequestId(),
                      call.reply(),
                      earlier.stream().map(each -> each.tid).toList()));
    }
    request.refused |= tid == 0;
    if (tid != 0 && request.tid == 0) {
      request.tid = tid;
      request.firstKnown = call.received();
    }
  }

  /** When the request id was first sent, with any content. */
  long firstSent(String requestId) {
    return Objects.requireNonNull(byId.get(requestId))
        .withNamesakes()
        .mapToLong(each -> each.firstSent)
        .min()
        .orElseThrow();
  }

  boolean hadSeveralContents(String requestId) {
    Request request = byId.get(requestId);
    return request != null && request.namesake != null;
  }

  /** Settles what is open, and returns the requests that committed, in the order of their TIDs. */
  List<Request> committed(Checker.Source record) {
    List<Request> open =
        all.stream().filter(request -> request.tid == 0 && !request.refused).toList();
    if (!open.isEmpty()) {
      settleByReads(open, record);
    }
    verdict.figure(
        "requests: %,d, of which %,d refused. %,d had an unknown outcome: %,d settled by a repeat, %,d by a read, %,d never seen"
            .formatted(
                all.size(),
                all.stream().filter(request -> request.refused).count(),
                all.stream().filter(request -> request.unanswered).count(),
                all.stream().filter(request -> request.unanswered).count() - open.size(),
                open.stream().filter(request -> request.tid != 0).count(),
                open.stream().filter(request -> request.tid == 0).count()));
    verdict.figure(
        "edits: %,d, of which %,d committed"
            .formatted(
                editors.size(),
                editors.values().stream().filter(request -> request.tid != 0).count()));
    return all.stream()
        .filter(request -> request.tid != 0)
        .sorted(Comparator.comparingLong(request -> request.tid))
        .toList();
  }

  static boolean leavesOpen(Message reply) {
    return reply instanceof Failure failure && failure.getError() == Failure.Error.UNAVAILABLE;
  }

  /** An edit keeps the body, so the version need not be that of the body's writer. */
  private boolean mayBeAnEdit(StoredObject seen) {
    return editors.get(seen.getId()).stream()
        .anyMatch(it -> it.tid == seen.getVersion() || (it.tid == 0 && !it.refused));
  }

  private void settleByReads(List<Request> open, Checker.Source record) {
    Map<Body, Request> writers = new HashMap<>();
    open.forEach(
        request ->
            request
                .content()
                .getWritesList()
                .forEach(
                    write ->
                        writers.put(
                            new Body(write.getId(), Digest.value(write.getData())), request)));
    record.replay(
        entry -> {
          if (entry instanceof Entry.Call call && call.reply() instanceof ReadReply read) {
            for (var object : read.getObjectsList()) {
              Request writer =
                  object.hasVersion()
                      ? writers.get(new Body(object.getId(), Digest.value(object.getData())))
                      : null;
              if (writer != null
                  && writer.tid == 0
                  && !writer.replaces(object)
                  && !mayBeAnEdit(object)) {
                writer.tid = object.getVersion();
                writer.firstKnown = call.received();
              }
            }
          }
        });
  }
}
