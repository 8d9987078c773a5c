package winnow.consensus.restart;

import java.util.List;
import java.util.Map;
import winnow.model.LedgerMembers;
import winnow.runtime.Consensus.Place;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Sets the restart rule aside: the newest log among the members that answer becomes the ledger's,
 * although nothing shows that it holds every commit. Runs in a fiber, outside the members.
 */
public final class ForcedRecovery {
  private static final long TIMEOUT_MS = 5000;

  private final Network network;

  private final MemberPoll survey;

  private ForcedRecovery(Network network, MemberPoll survey) {
    this.network = network;
    this.survey = survey;
  }

  /**
   * Asks the members, and changes nothing.
   *
   * @throws IllegalStateException if force is not needed, or cannot help
   */
  public static ForcedRecovery prepare(Network network, List<String> seeds) {
    MemberPoll survey =
        MemberPoll.follow(network, LedgerMembers.founding(seeds), seeds, TIMEOUT_MS);
    List<String> members = survey.list().everyone();
    if (survey.leader().isPresent() || survey.hasProvenMajority() || survey.isConclusive()) {
      throw new IllegalStateException(
          "the ledger needs no force: its members have a leader, or can safely elect one."
              + " Nothing was changed.");
    }
    if (!survey.hasMajority()) {
      throw new IllegalStateException(
          "only %s of %s answer, and a majority must. Start the others first, with empty folders if"
                  .formatted(survey.answers().keySet(), members)
              + " theirs are gone, and list the members in the order that they were given. Nothing was changed.");
    }
    List<String> silent = members.stream().filter(it -> !survey.answers().containsKey(it)).toList();
    if (survey.newest().equals(Place.START) && !silent.isEmpty()) {
      throw new IllegalStateException(
          "only %s can hold any of the log, and gave no answer in time. Start them if they are down, and run the command again. Nothing was changed."
              .formatted(silent));
    }
    if (survey.newest().equals(Place.START)) {
      throw new IllegalStateException(
          "no member holds any of the log. Bring back one that does, or restore a"
              + " backup into a new cluster. Nothing was changed.");
    }
    return new ForcedRecovery(network, survey);
  }

  public List<String> members() {
    return survey.list().everyone();
  }

  /** By address, for those that answered. */
  public Map<String, MemberStatus> standings() {
    return survey.answers();
  }

  /** The member whose log will be kept. */
  public String source() {
    return survey.answers().entrySet().stream()
        .filter(answer -> answer.getValue().last().equals(survey.newest()))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElseThrow();
  }

  /**
   * Every member stores the new epoch before any is admitted, so whichever is elected starts it.
   *
   * <p>A member that does not answer may be any number of terms ahead of those that do. So terms go
   * on from the epoch's TID, which no count of elections reaches, and Raft itself then ranks every
   * log of the new epoch above every log of an older one.
   *
   * @param aboveTid at least every TID that the lost log may have given
   */
  public void carryOut(long aboveTid) {
    List<String> present = List.copyOf(survey.answers().keySet());
    long above = Math.max(aboveTid, survey.epochAbove() + 1);
    long term = Math.max(survey.fenceTerm(), above);
    MemberPoll fenced =
        MemberPoll.take(
            network, survey.list(), present, new MemberCalls.Fence(term, above), TIMEOUT_MS);
    if (fenced.answers().size() < present.size()) {
      throw new Unavailable("a ledger member stopped answering; run the command again");
    }
    MemberCalls.Force force = new MemberCalls.Force(new RejoinTerms(term, fenced.newest()));
    Promise.awaitAll(present.stream().map(each -> network.call(each, force, TIMEOUT_MS)).toList());
  }
}
