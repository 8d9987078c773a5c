package winnow.ledger.leader.commit;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import winnow.ledger.CommitCalls.Premise;
import winnow.ledger.CommitCalls.Propose;
import winnow.model.log.Write;
import winnow.model.message.Api;
import winnow.store.ListTuning;
import winnow.store.objects.ListEdits;

/**
 * The space that edits take beyond their records. A store writes a narrow list whole at each edit,
 * and a wide one after many. Only the store knows which edit that is, so each pays its share, and
 * room for the whole list is kept until the last is durable.
 */
final class EditedLists {
  /** {@code place} is how many bytes had been admitted before the list's last edit. */
  private record Wide(long bytes, long place) {}

  private final Long2ObjectLinkedOpenHashMap<Wide> wide = new Long2ObjectLinkedOpenHashMap<>();
  private long keptBytes;

  /** The room that a store needs for all the lists that it edits. */
  static long wholeBytes(Propose proposal) {
    return proposal.edits().stream().mapToLong(edit -> ListEdits.mostDiskBytes(width(edit))).sum();
  }

  long keptBytes() {
    return keptBytes;
  }

  /** Returns the edits' shares. */
  long admit(Propose proposal, long place) {
    List<Write> writes = proposal.commit().writes();
    int next = writes.size() - proposal.edits().size();
    long shares = 0;
    for (Premise edit : proposal.edits()) {
      long id = writes.get(next++).id();
      long bytes = ListEdits.mostDiskBytes(width(edit));
      int apart = ListTuning.STANDARD.changesKeptApart(width(edit));
      if (edit.named().length >= apart) {
        shares += bytes;
      } else {
        shares += bytes * Math.max(1, edit.named().length) / apart;
        Wide earlier = wide.putAndMoveToLast(id, new Wide(bytes, place));
        keptBytes += bytes - (earlier == null ? 0 : earlier.bytes());
      }
    }
    return shares;
  }

  void durableBefore(long place) {
    while (!wide.isEmpty() && wide.get(wide.firstLongKey()).place() < place) {
      keptBytes -= wide.removeFirst().bytes();
    }
  }

  private static int width(Premise edit) {
    return Api.MAX_REFS - edit.room();
  }
}
