package winnow.gateway;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import winnow.model.log.Write;
import winnow.model.message.Api;

/** The checks on a request that need no state. */
public final class RequestChecks {
  private RequestChecks() {}

  static void checkAllocation(long count) {
    if (count < 1) {
      throw invalid("count must be at least 1");
    }
    atMost(count, Api.MAX_IDS, "ids in one allocation");
  }

  public static void checkRead(long[] ids, long at) {
    atMost(ids.length, Api.MAX_READ_IDS, "ids in one read");
    inRange(at, "at");
    for (long id : ids) {
      inRange(id, "id");
    }
  }

  public static void checkKept(long[] ids) {
    atMost(ids.length, Api.MAX_WRITES, "ids in one keep");
    for (long id : ids) {
      inRange(id, "id");
    }
  }

  public static void checkFetch(Api.Fetch fetch) {
    checkRead(fetch.ids(), fetch.at());
    if (fetch.at() == 0 || fetch.history().isNone()) {
      throw invalid("a fetch needs at and history; take both from the reply of a read");
    }
    Api.Referents referents = fetch.referents();
    atMost(referents.objects(), Api.MAX_READ_IDS, "referents in one fetch");
    atMost(referents.bytes(), Api.MAX_REFERENT_BYTES, "bytes of referents in one fetch");
    atMost(referents.skip().length, Api.MAX_READ_IDS, "ids to skip");
  }

  static void checkReferrers(long id, long from, long limit) {
    inRange(from, "the page's first id");
    inRange(id, "id");
    if (limit < 1) {
      throw invalid("limit must be at least 1");
    }
    atMost(limit, Api.MAX_REFERRERS, "referrers in one page");
  }

  static void checkChanges(long after, long limit, long waitMs) {
    inRange(after, "after");
    atMost(limit, Api.MAX_CHANGES, "commits in one reply");
    atMost(waitMs, Api.MAX_WAIT_MS, "ms to wait for changes");
  }

  static void checkList(long before, long limit) {
    inRange(before, "before");
    atMost(limit, Api.MAX_LISTED, "entries in one page");
  }

  public static void checkRequestId(String requestId) {
    if (requestId.isEmpty()) {
      throw invalid(
          "requestId is missing: give each commit a unique text, and the same one when you send it again");
    }
    atMost(requestId.codePoints().count(), Api.MAX_REQUEST_ID_CHARS, "characters in a requestId");
  }

  public static void checkCommit(Api.Transaction transaction) {
    checkCommit(transaction, 1);
  }

  /** The same for a transaction that may be as large as so many commits. */
  public static void checkCommit(Api.Transaction transaction, long commits) {
    checkRequestId(transaction.requestId());
    atMost(transaction.metadata().length, Api.MAX_METADATA_BYTES, "bytes of metadata");
    atMost(
        (long) transaction.writes().size() + transaction.edits().size(),
        commits * Api.MAX_WRITES,
        "writes in one commit");
    atMost(transaction.checks().size(), commits * Api.MAX_WRITES, "checks in one commit");
    long bytes = 0;
    for (Api.Put put : transaction.writes()) {
      inRange(put.id(), "id");
      inRange(put.version(), "version");
      checkRefs(put.id(), put.refs());
      bytes += Write.bytes(put.refs(), put.body().length);
    }
    for (Api.Edit edit : transaction.edits()) {
      inRange(edit.id(), "id");
      checkRefs(edit.id(), edit.add());
      checkRefs(edit.id(), edit.drop());
      bytes += Write.bytes(edit.add(), 0) + Write.bytes(edit.drop(), 0);
    }
    checkWrittenOnce(transaction);
    atMost(
        bytes, commits * Api.MAX_COMMIT_BYTES, "bytes in one commit, counting 8 for a reference");
    for (Api.Check check : transaction.checks()) {
      inRange(check.id(), "id");
      inRange(check.version(), "version");
    }
  }

  private static void checkRefs(long id, long[] refs) {
    atMost(refs.length, Api.MAX_REFS, "references in one object", id);
    for (long ref : refs) {
      inRange(ref, "reference");
    }
  }

  public static void checkWrittenOnce(Api.Transaction transaction) {
    LongOpenHashSet written = new LongOpenHashSet(transaction.writes().size());
    for (Api.Put put : transaction.writes()) {
      if (!written.add(put.id())) {
        throw writtenTwice(put.id());
      }
    }
    for (Api.Edit edit : transaction.edits()) {
      if (!written.add(edit.id())) {
        throw editedTwice(edit.id());
      }
    }
  }

  public static Refusal writtenTwice(long id) {
    return invalid("object " + id + " is written twice in one commit", id);
  }

  public static Refusal editedTwice(long id) {
    return invalid(
        "object " + id + " has two edits, or an edit and a write, in one commit; make them one",
        id);
  }

  public static void checkLease(long leaseMs) {
    atMost(leaseMs, Api.MAX_LEASE_MS, "ms of lease");
  }

  public static void checkParts(long[] parts) {
    atMost(parts.length, Api.MAX_PARTS, "parts in one transaction");
    if (parts.length == 0 || Arrays.stream(parts).distinct().count() < parts.length) {
      throw invalid("parts must name at least one part, and none twice");
    }
  }

  public static void atMost(long amount, long limit, String what, long... ids) {
    if (amount > limit) {
      throw new Refusal(
          Refusal.Code.TOO_LARGE, amount + " " + what + "; the limit is " + limit, ids);
    }
  }

  /** The wire's numbers are unsigned, and the database's are not. */
  public static long inRange(long number, String what) {
    if (number < 0) {
      throw invalid(
          what
              + " "
              + Long.toUnsignedString(number)
              + " is out of range: the largest is "
              + Long.MAX_VALUE);
    }
    return number;
  }

  private static Refusal invalid(String message, long... ids) {
    return new Refusal(Refusal.Code.INVALID, message, ids);
  }
}
