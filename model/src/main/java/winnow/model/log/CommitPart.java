package winnow.model.log;

import java.util.List;
import winnow.model.codec.Since;
import winnow.model.codec.Tag;

/**
 * Some writes of a commit in parts, on their way to the stores. The consensus log never holds this
 * record: a member makes it from its rows when it serves the {@link Commit}, under one of the TIDs
 * that were left free just below that.
 *
 * @param commit that commit's TID, which is the version of these writes
 * @param isPlain whether the whole commit drops no reference
 */
@Since(6)
@Tag(141)
public record CommitPart(long commit, boolean isPlain, List<Write> writes) implements LogRecord {
  CommitPart withoutBodies() {
    return new CommitPart(commit, isPlain, List.of());
  }
}
