package winnow.gateway.commit;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import winnow.gateway.Refusal;
import winnow.gateway.RequestChecks;
import winnow.ledger.CommitCalls;
import winnow.ledger.Growth;
import winnow.ledger.LockSets;
import winnow.ledger.PartCalls;
import winnow.model.IdSet;
import winnow.model.log.PartContent;
import winnow.model.log.RequestKey;
import winnow.model.message.Api;
import winnow.model.message.RequestIds;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * One attempt to prepare a transaction that no node holds whole. It takes all the locks, validates
 * each part like a small transaction, and prepares the request's own content last. The leader
 * remembers which parts are valid, so after a failure or a conflict the next attempt goes on from
 * there. In a fiber.
 */
final class PartByPart {

  private final Loop loop;
  private final Cluster cluster;
  private final Commits commits;
  private final Api.Transaction own;
  private final PartCalls.Gather gather;
  private final RequestKey key;
  private final Api.Lease lease;
  private final int atOnce;
  private final PartCalls.Replaced replaced;
  private long gatheredMs;

  PartByPart(
      Parts parts, Api.Transaction own, PartCalls.Gather gather, Api.Lease lease, int atOnce) {
    loop = parts.loop();
    cluster = parts.cluster();
    commits = parts.commits();
    this.own = own;
    this.gather = gather;
    this.lease = lease;
    this.atOnce = atOnce;
    key = gather.request();
    replaced =
        new PartCalls.Replaced(
            IdSet.of(own.writes().stream().mapToLong(Api.Put::id).toArray()),
            IdSet.of(own.checks().stream().mapToLong(Api.Check::id).toArray()));
    gatheredMs = loop.millis();
  }

  Api.Vote prepare() {
    PartCalls.Progress progress = progress();
    if (progress.locks().isEmpty()) {
      Optional<Api.Vote> ended = lock();
      if (ended.isPresent()) {
        return ended.get();
      }
      progress = progress();
    }
    IdSet written = locksIn(progress).written();
    List<Long> left = new ArrayList<>(Longs.asList(gather.parts()));
    left.removeAll(byName(progress).keySet());
    IdSet conflicts = new IdSet();
    for (List<Long> some : Lists.partition(left, atOnce)) {
      for (Api.Vote vote : each(some, name -> validate(name, written))) {
        if (vote instanceof Api.Conflicts(long[] ids)) {
          conflicts.addAll(IdSet.of(ids));
        } else if (vote instanceof Api.Finished) {
          return vote;
        }
      }
      if (conflicts.size() >= Validation.MAX_IDS_NAMED) {
        break;
      }
    }
    return conflicts.isEmpty()
        ? prepareOwn(progress())
        : new Api.Conflicts(conflicts.take(Validation.MAX_IDS_NAMED).toArray());
  }

  private Optional<Api.Vote> lock() {
    var ids = new LockSets(new IdSet(), replaced.checks().copy());
    for (List<Long> some : Lists.partition(Longs.asList(gather.parts()), atOnce)) {
      for (PartCalls.Ids part :
          each(some, name -> cluster.askLedger(new PartCalls.GetIds(key, name)))) {
        for (long id : part.written()) {
          // The request's own write takes the place of all that are staged.
          if (!ids.written().add(id) && !replaced.writes().contains(id)) {
            throw RequestChecks.writtenTwice(id);
          }
        }
        Arrays.stream(part.checked()).forEach(ids.checked()::add);
      }
    }
    ids.written().addAll(replaced.writes());
    for (Api.Edit edit : own.edits()) {
      if (!ids.written().add(edit.id())) {
        throw RequestChecks.editedTwice(edit.id());
      }
    }
    var call = new PartCalls.Lock(own.requestId(), new Api.Lease(lease.ms(), true), key, ids);
    return switch (commits.madeFinal(cluster.askLedger(call), key, RequestIds.dateOf(own))) {
      case CommitCalls.NotCommitted _ -> Optional.empty();
      case CommitCalls.Verdict other -> Optional.of(Commits.voteFor(other));
    };
  }

  private PartContent read(long name) {
    return PartContent.decode(cluster.askLedger(new PartCalls.GetPart(key, name)).bytes());
  }

  private Api.Vote validate(long name, IdSet written) {
    PartContent content = read(name);
    var left = new PartCalls.Replaced(new IdSet(), new IdSet());
    var part =
        new Api.Transaction(
                own.requestId(),
                without(content.writes(), Api.Put::id, replaced.writes(), left.writes()),
                without(content.checks(), Api.Check::id, replaced.checks(), left.checks()))
            .sentAfter(own.after());
    return commits.submit(part, new Purpose.ValidatePart(name, left, lease, written), key);
  }

  private static <T> List<T> without(
      List<T> staged, Function<T, Long> idOf, IdSet unwanted, IdSet left) {
    staged.stream().map(idOf).filter(unwanted::contains).forEach(left::add);
    return staged.stream().filter(it -> !unwanted.contains(idOf.apply(it))).toList();
  }

  private Api.Vote prepareOwn(PartCalls.Progress progress) {
    Map<Long, PartCalls.Valid> valid = byName(progress);
    if (valid.size() < gather.parts().length) {
      throw locksLost();
    }
    List<PartCalls.Valid> parts = Arrays.stream(gather.parts()).mapToObj(valid::get).toList();
    return commits.submit(
        own,
        new Purpose.PrepareWithParts(
            new Purpose.Prepare(own, lease, true),
            parts.stream().map(PartCalls.Valid::part).toList(),
            parts.stream().map(PartCalls.Valid::growth).reduce(Growth.NONE, Growth::plus),
            locksIn(progress).written(),
            Iterables.transform(Longs.asList(gather.parts()), this::writesOf)),
        key);
  }

  private List<Api.Put> writesOf(long name) {
    renewPartsInTime();
    return without(read(name).writes(), Api.Put::id, replaced.writes(), new IdSet());
  }

  private void renewPartsInTime() {
    if (loop.millis() - gatheredMs > lease.ms() / 3) {
      gatheredMs = loop.millis();
      cluster.askLedger(gather);
    }
  }

  private <T> List<T> each(List<Long> names, Function<Long, T> call) {
    renewPartsInTime();
    List<Refusal> refusals = new ArrayList<>();
    List<Promise<Optional<T>>> calls =
        names.stream().map(name -> loop.fork(() -> unlessRefused(call, name, refusals))).toList();
    List<Optional<T>> results = Promise.awaitAll(calls);
    if (!refusals.isEmpty()) {
      throw refusals.getFirst();
    }
    return results.stream().map(Optional::orElseThrow).toList();
  }

  /** A refusal that ended a forked fiber would count as a fault of the node. */
  private static <T> Optional<T> unlessRefused(
      Function<Long, T> call, long name, List<Refusal> refusals) {
    try {
      return Optional.of(call.apply(name));
    } catch (Refusal refusal) {
      refusals.add(refusal);
      return Optional.empty();
    }
  }

  private PartCalls.Progress progress() {
    return cluster.askLedger(new PartCalls.GetProgress(key, gather.parts(), replaced, lease.ms()));
  }

  private static Map<Long, PartCalls.Valid> byName(PartCalls.Progress progress) {
    return progress.valid().stream().collect(Collectors.toMap(PartCalls.Valid::name, it -> it));
  }

  private static LockSets locksIn(PartCalls.Progress progress) {
    if (progress.locks().isEmpty()) {
      throw locksLost();
    }
    return progress.locks().getFirst();
  }

  private static Unavailable locksLost() {
    return new Unavailable("the ledger has not kept the transaction's locks; send it again");
  }
}
