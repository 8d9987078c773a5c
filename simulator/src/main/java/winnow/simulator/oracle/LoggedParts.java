package winnow.simulator.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import winnow.model.log.Commit;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LogRecord;
import winnow.model.log.PartContent;
import winnow.model.log.Write;

/** Puts a commit in parts together, so that the rest of the oracle judges it like any other. */
final class LoggedParts {
  private final Map<Long, LedgerRecord.Staged> staged = new HashMap<>();
  private final Map<Long, LedgerRecord.Validated> validated = new HashMap<>();

  void note(long tid, LogRecord record) {
    if (record instanceof LedgerRecord.Staged part) {
      staged.put(tid, part);
    } else if (record instanceof LedgerRecord.Validated part) {
      validated.put(tid, part);
    }
  }

  Commit whole(Commit commit) {
    List<Write> writes = new ArrayList<>();
    for (Commit.Part part : commit.parts().named()) {
      byte[] content = Objects.requireNonNull(staged.get(part.staged())).content();
      writes.addAll(
          Objects.requireNonNull(validated.get(part.validated()))
              .writesOf(PartContent.decode(content)));
    }
    writes.addAll(commit.writes());
    return new Commit(commit.request(), writes, commit.metadata());
  }
}
