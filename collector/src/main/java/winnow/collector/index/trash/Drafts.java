package winnow.collector.index.trash;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import winnow.model.IdSet;
import winnow.model.codec.Codec;
import winnow.model.log.JudgeRecord;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/** The pieces that no verdict has adopted or dropped yet. */
public final class Drafts {
  private static final char KIND = 'z';
  private static final Codec<JudgeRecord.Piece> CODEC = Codec.of(JudgeRecord.Piece.class);

  /** What one attempt has found so far. */
  public static final class Draft {
    private final Map<Long, Map<Long, IdSet>> byCommitAndTop = new HashMap<>();
    private final IdSet orphans = new IdSet();
    private final IdSet revived = new IdSet();
    private final Set<String> searched = new TreeSet<>();
    private final List<byte[]> keys = new ArrayList<>();

    /** Whether the object is detached after this draft's commit. */
    public boolean detaches(long id, boolean wasDetached) {
      return (wasDetached || orphans.contains(id)) && !revived.contains(id);
    }

    public IdSet revived() {
      return revived;
    }

    /** This partition's copies that the judge read. */
    public List<String> searched() {
      return List.copyOf(searched);
    }

    /** Its orphans that are not revived. Only a build's draft has those of several commits. */
    public List<Detach.Group> groups(long commit) {
      return byCommitAndTop.getOrDefault(commit, Map.of()).entrySet().stream()
          .map(group -> new Detach.Group(group.getKey(), group.getValue().without(revived)))
          .filter(group -> !group.ids().isEmpty())
          .toList();
    }
  }

  private static final Draft EMPTY = new Draft();

  private final Rows stored;
  private final Map<Long, Draft> byAttempt = new HashMap<>();

  public Drafts(Rows stored) {
    this.stored = stored;
    try (KeyValueReader.Scan scan = stored.scan(Keys.of(KIND), Keys.after(KIND))) {
      while (scan.next()) {
        hold(scan.key(), CODEC.decode(scan.value()));
      }
    }
  }

  public Draft of(long attempt) {
    return byAttempt.isEmpty() ? EMPTY : byAttempt.getOrDefault(attempt, EMPTY);
  }

  /** Whether some attempt is about to take the object's mark away. */
  public boolean revive(long id) {
    return byAttempt.values().stream().anyMatch(draft -> draft.revived.contains(id));
  }

  public IdSet revivedAmong(IdSet ids) {
    IdSet found = new IdSet();
    byAttempt.values().forEach(draft -> found.addAll(ids.and(draft.revived)));
    return found;
  }

  public void add(long tid, JudgeRecord.Piece piece) {
    byte[] key = Keys.of(KIND, tid);
    stored.put(key, CODEC.encode(piece));
    hold(key, piece);
  }

  /** Drops every draft but this attempt's. */
  public void keepOnly(long attempt) {
    for (long other : List.copyOf(byAttempt.keySet())) {
      if (other != attempt) {
        of(other).keys.forEach(stored::delete);
        byAttempt.remove(other);
      }
    }
  }

  private void hold(byte[] key, JudgeRecord.Piece piece) {
    Draft draft = byAttempt.computeIfAbsent(piece.attempt(), _ -> new Draft());
    IdSet fresh = piece.orphans().ids().without(draft.orphans);
    draft
        .byCommitAndTop
        .computeIfAbsent(piece.orphans().commit(), _ -> new LinkedHashMap<>())
        .computeIfAbsent(piece.orphans().top(), _ -> new IdSet())
        .addAll(fresh);
    draft.orphans.addAll(fresh);
    draft.revived.addAll(piece.revived());
    piece.searched().forEach(copy -> draft.searched.add(copy.address()));
    draft.keys.add(key);
  }
}
