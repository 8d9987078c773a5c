package winnow.gateway.commit;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.gateway.Allowance;
import winnow.gateway.GatewayTuning;
import winnow.gateway.RecentReadCache.Sighting;
import winnow.gateway.Refusal;
import winnow.gateway.RequestChecks;
import winnow.gateway.Scatter;
import winnow.ledger.CommitCalls;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.Effect;
import winnow.model.message.StoreCalls.State;
import winnow.replica.Cluster;
import winnow.runtime.Loop;

/**
 * What a transaction's edits do, as the stores told one attempt. They say which of the named ids
 * each list would gain and lose, and the lists stay with them. Validation then sees a write that
 * replaces the lost ids by the gained ones.
 */
final class EditedObjects {
  private static final EditedObjects NONE = new EditedObjects(List.of(), List.of(), 0);

  private record Found(Effect effect, long position) {}

  private final List<Api.Edit> edits;
  private final List<Effect> effects;
  private final long term;
  private final Map<Long, Sighting> sightings = new HashMap<>();

  private EditedObjects(List<Api.Edit> edits, List<Found> found, long term) {
    this.edits = edits;
    this.term = term;
    effects = found.stream().map(Found::effect).toList();
    for (int i = 0; i < edits.size(); i++) {
      long id = edits.get(i).id();
      Effect effect = effects.get(i);
      var head =
          new StoreCalls.Head(
              effect.state(), effect.version(), effect.body().length, effect.dropped());
      sightings.put(id, new Sighting(id, found.get(i).position(), term, head, true));
    }
  }

  /** In a fiber: asks copies that have reached {@code need}. {@code maxBytes} bounds the bodies. */
  static EditedObjects find(
      Loop loop,
      Cluster cluster,
      GatewayTuning tuning,
      Api.Transaction transaction,
      long need,
      long maxBytes) {
    List<Api.Edit> edits = transaction.edits();
    if (edits.isEmpty()) {
      return NONE;
    }
    long term = cluster.topology().term();
    int partitions = cluster.topology().partitions();
    Allowance bodies =
        new Allowance(maxBytes, Math.min(edits.size(), partitions), EditedObjects::tooLarge);
    NewObjects created = NewObjects.of(transaction);
    Scatter.Question<Found> question =
        (partition, _, positions) -> {
          List<Api.Edit> own =
              Arrays.stream(positions).mapToObj(edits::get).map(created::leaveOutOf).toList();
          StoreCalls.Tried tried =
              bodies.fetch(
                  most ->
                      cluster.askCopy(
                          Role.STORE, new StoreCalls.TryEdits(partition, need, own, most)),
                  it -> it.effects().isEmpty() ? Allowance.EXCEEDED : bytesIn(it.effects()));
          return IntStream.range(0, positions.length)
              .mapToObj(i -> created.addTo(tried.effects().get(i), edits.get(positions[i])))
              .map(it -> new Found(it, tried.position()))
              .toList();
        };
    long[] ids = edits.stream().mapToLong(Api.Edit::id).toArray();
    return new EditedObjects(
        edits,
        Scatter.ask(
            loop, partitions, ids, Scatter.inPieces(question, tuning.inspectedIds(partitions))),
        term);
  }

  /** Validation must use these. A store could show another version, and so a false conflict. */
  @Nullable Sighting sightingOr(long id, @Nullable Sighting otherwise) {
    return edits.isEmpty() ? otherwise : sightings.getOrDefault(id, otherwise);
  }

  boolean areOfTerm(long other) {
    return edits.isEmpty() || term == other;
  }

  long bytes() {
    return edits.isEmpty() ? 0 : bytesIn(effects);
  }

  /** The same transaction with a write for each edit, or a {@link Refusal}. */
  Api.Transaction asWrites(Api.Transaction transaction, Purpose purpose) {
    if (edits.isEmpty()) {
      return transaction;
    }
    refuseAny(State.ABSENT, Refusal.Code.INVALID, "was never created");
    refuseAny(State.RECLAIMED, Refusal.Code.RECLAIMED, "was reclaimed");
    if (effects.stream().mapToLong(Effect::widthBefore).sum() > Api.MAX_REPLACED_REFS) {
      throw tooLarge();
    }
    List<Api.Put> writes = new ArrayList<>(transaction.writes());
    for (int i = 0; i < edits.size(); i++) {
      long id = edits.get(i).id();
      Effect effect = effects.get(i);
      RequestChecks.atMost(effect.widthAfter(), Api.MAX_REFS, "references in one object", id);
      writes.add(new Api.Put(id, effect.version(), effect.added(), effect.body()));
    }
    var resolved =
        new Api.Transaction(
                transaction.requestId(), writes, transaction.checks(), transaction.metadata())
            .sentAfter(transaction.after())
            .sentBy(transaction.author());
    RequestChecks.checkCommit(resolved, purpose.inParts() ? Api.COMMITS_IN_PARTS : 1);
    return resolved;
  }

  List<CommitCalls.Premise> premises() {
    List<CommitCalls.Premise> premises = new ArrayList<>(edits.size());
    for (int i = 0; i < edits.size(); i++) {
      long[] named = Longs.concat(edits.get(i).add(), edits.get(i).drop());
      int widest = Math.max(effects.get(i).widthBefore(), effects.get(i).widthAfter());
      premises.add(new CommitCalls.Premise(named, Api.MAX_REFS - widest));
    }
    return premises;
  }

  private void refuseAny(State state, Refusal.Code code, String reason) {
    long[] ids =
        IntStream.range(0, edits.size())
            .filter(i -> effects.get(i).state() == state)
            .mapToLong(i -> edits.get(i).id())
            .limit(Validation.MAX_IDS_NAMED)
            .toArray();
    if (ids.length > 0) {
      throw new Refusal(code, "object " + ids[0] + " " + reason + ", so it cannot be edited", ids);
    }
  }

  private static long bytesIn(List<Effect> effects) {
    return effects.stream().mapToLong(effect -> effect.body().length).sum();
  }

  private static Refusal tooLarge() {
    return new Refusal(
        Refusal.Code.TOO_LARGE,
        "the edited objects hold more than %d bytes of bodies or %d references; edit fewer at a time"
            .formatted(Api.MAX_COMMIT_BYTES, Api.MAX_REPLACED_REFS));
  }
}
