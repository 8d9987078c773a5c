package winnow.gateway.rescue;

import com.google.common.primitives.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import winnow.gateway.Refusal;
import winnow.gateway.RescueEvidence;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.ReferenceDiff;
import winnow.model.ReferenceSet;
import winnow.model.message.Api;
import winnow.model.message.UndoCalls;

/** Gives each object that a commit rewrote its earlier version, but for what has been reclaimed. */
record WholeUndo(RescueReads reads, Api.Undo undo, long since, long deadlineMs)
    implements UndoPlanner {
  private static final int TRIES = 6;

  /** A long check ends while its caller still waits, so that the caller learns the outcome. */
  private static final long CHECK_MS = 10_000;

  /** How the root's body begins until {@code winnow-zodb-migrate} has ended. */
  private static final byte[] MIGRATION_MARKER =
      "zodb-migration/1 ".getBytes(StandardCharsets.US_ASCII);

  WholeUndo(RescueReads reads, Api.Undo undo, long since) {
    this(reads, undo, since, reads.database().loop().millis() + CHECK_MS);
  }

  @Override
  public Plan plan(int overtaken) {
    RescueEvidence evidence = reads.database().evidence();
    long tid = undo.tid();
    RewrittenObjects rewritten = RewrittenObjects.read(reads, tid, since);
    List<UndoCalls.Earlier> versions = rewritten.earlier();
    if (versions.isEmpty()) {
      throw new Refusal(
          Refusal.Code.INVALID,
          "commit "
              + tid
              + " rewrote no object that still exists. To keep what it created, relink that");
    }
    versions.forEach(this::refuseMigrationsEnd);
    List<long[]> present =
        evidence.referencesOf(
            versions.stream()
                .map(it -> new Api.Check(it.id(), rewritten.versionOf(it.id())))
                .toList(),
            reads.maxBytes() / Long.BYTES,
            () ->
                new Refusal(
                    Refusal.Code.TOO_LARGE,
                    "the undo would replace more references than one commit may"));
    ReferenceSet.Builder adding = new ReferenceSet.Builder();
    ReferenceSet.Builder removing = new ReferenceSet.Builder();
    for (int i = 0; i < versions.size(); i++) {
      long id = versions.get(i).id();
      ReferenceDiff diff = ReferenceDiff.of(id, present.get(i), versions.get(i).refs());
      adding.add(id, diff.added());
      removing.add(id, diff.dropped());
    }
    ReferenceSet added = adding.build();
    IdSet gone = reads.reclaimedAmong(added.ids());
    if (!gone.isEmpty() && reads.bodiesHoldIds()) {
      throw Refusal.naming(
          Refusal.Code.INVALID,
          gone.toArray(),
          "nothing was undone. Pause reclaiming, and link what is left through the application. It has declared that its bodies hold ids, and the earlier bodies name objects that have been reclaimed");
    }
    List<Api.Put> puts =
        versions.stream()
            .map(
                it ->
                    new Api.Put(
                        it.id(), rewritten.versionOf(it.id()), without(gone, it.refs()), it.body()))
            .toList();

    // The index lists a reclaimed object as a referrer until it has released its references.
    ReferenceSet restored = added.onlyTo(id -> !gone.contains(id));
    var check =
        new CutOffCheck(
            reads,
            tid,
            IdSet.of(RescueReads.idsOf(versions)),
            restored,
            removing.build(),
            deadlineMs);
    if (!undo.despiteLaterWork()) {
      try {
        check.run();
      } catch (Refusal refusal) {
        // What the check has found is untrue if these were written meanwhile. This then refuses.
        if (reads
            .versions(RescueReads.idsOf(versions))
            .anyMatch(it -> it.version() > rewritten.versionOf(it.id()))) {
          RewrittenObjects.read(reads, tid, since);
        }
        throw refusal;
      }
    }
    return new Plan(check.guard(puts), gone, new IdSet(), new IdSet(), IdSet.of(restored.ids()));
  }

  @Override
  public int tries() {
    return TRIES;
  }

  @Override
  public Refusal giveUp(Refusal last) {
    return UndoPlanner.busy();
  }

  /** In release 0.3.0, no later commit stood in the way of that undo. */
  private void refuseMigrationsEnd(UndoCalls.Earlier version) {
    if (version.id() == Ids.ROOT
        && isMarker(version.body())
        && !isMarker(reads.parents(new long[] {Ids.ROOT}, 0).getFirst().body())) {
      throw new Refusal(
          Refusal.Code.INVALID,
          "commit "
              + undo.tid()
              + " ended a ZODB migration, and its undo would take the site's root away. It detached only the old database's garbage; to keep that, pause reclaiming");
    }
  }

  private static boolean isMarker(byte[] body) {
    return Bytes.indexOf(body, MIGRATION_MARKER) == 0;
  }

  private static long[] without(IdSet gone, long[] refs) {
    return gone.isEmpty() ? refs : Arrays.stream(refs).filter(id -> !gone.contains(id)).toArray();
  }
}
