package winnow.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import winnow.ledger.feed.ActivityLog;
import winnow.ledger.state.LedgerTable;
import winnow.model.message.ActivityCalls;
import winnow.model.message.ActivityCalls.Activity;
import winnow.model.message.ActivityCalls.Found;
import winnow.model.message.ActivityCalls.Noted;
import winnow.runtime.Loop;

/** Answers the {@link ActivityCalls}, with the start of each commit's metadata. In a fiber. */
record ActivityAnswers(Loop loop) {
  private static final byte[] NONE = {};

  Found search(LedgerTable table, ActivityCalls.Search search) {
    long position = table.state().position();
    ActivityLog.Matches found = table.activity().search(search, loop);
    return new Found(
        search.withNotes()
            ? withNotes(table, found.entries())
            : found.entries().stream().map(it -> noted(it, NONE)).toList(),
        found.next(),
        position);
  }

  Found look(LedgerTable table, ActivityCalls.Look look) {
    long position = table.state().position();
    return new Found(withNotes(table, table.activity().among(look.tids(), loop)), 0, position);
  }

  private List<Noted> withNotes(LedgerTable table, List<Activity> entries) {
    List<Noted> all = new ArrayList<>();
    while (all.size() < entries.size()) {
      long[] tids = entries.stream().skip(all.size()).mapToLong(Activity::tid).toArray();
      for (byte[] metadata : table.state().metadata().of(tids, loop)) {
        Activity entry = entries.get(all.size());
        all.add(noted(entry, entry.tid() > table.state().clock().time().floor() ? metadata : NONE));
      }
    }
    return all;
  }

  private static Noted noted(Activity entry, byte[] metadata) {
    return new Noted(
        entry, Arrays.copyOf(metadata, Math.min(metadata.length, ActivityCalls.NOTE_BYTES)));
  }
}
