package winnow.consensus.restart;

import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.LedgerMembers;
import winnow.model.message.Request;
import winnow.runtime.Loop;
import winnow.runtime.Network;

/**
 * Passes the lead on from a member that is about to stop, so that no one waits for a timeout.
 *
 * <p>Raft's own transfer skips the pre-vote, which the restart rule needs. This only ends the term
 * and starts an ordinary election early. Both may happen at any time, so a failure here costs
 * nothing but the usual wait.
 */
public record LeaderHandover(Loop loop, Network network, String self, LedgerMembers members) {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderHandover.class);
  private static final long CALL_MS = 500;
  private static final long PATIENCE_MS = 3_000;
  private static final long POLL_MS = 20;

  /**
   * In a fiber. Returns once another member leads, since this one's vote may be needed until then.
   *
   * @param preferred the heir is one of these, if one has a log that can win the election
   * @param stepDown ends this member's term, and gives the next
   */
  public void passOn(Set<String> preferred, LongSupplier stepDown) {
    List<String> others =
        members.addresses().stream().filter(member -> !member.equals(self)).toList();
    List<String> heirs =
        List.copyOf(
            Maps.filterValues(ask(others, new MemberCalls.Ask()), MemberStatus::proven).keySet());
    if (heirs.isEmpty()) {
      return;
    }
    // A follower gives no vote while it believes in a leader.
    Map<String, MemberStatus> fenced = ask(heirs, new MemberCalls.Fence(stepDown.getAsLong(), 0));
    heirAmong(Maps.transformValues(fenced, heir -> heir.last().index()), preferred)
        .ifPresent(heir -> network.call(heir, new MemberCalls.Stand(), PATIENCE_MS).await());
    long deadline = loop.millis() + PATIENCE_MS;
    Map<String, MemberStatus> left = fenced;
    // When the whole cluster is being stopped, none is left.
    while (!left.isEmpty() && loop.millis() < deadline) {
      loop.sleep(POLL_MS);
      left = ask(heirs, new MemberCalls.Ask());
      if (left.values().stream().anyMatch(MemberStatus::leading)) {
        LOG.info("this member has passed the lead on");
        return;
      }
    }
  }

  /** A member votes only for a log that is as long as its own. */
  private Optional<String> heirAmong(Map<String, Long> lastIndexes, Set<String> preferred) {
    long leastToWin =
        lastIndexes.values().stream()
            .sorted()
            .skip(members.seats().size() / 2)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    return lastIndexes.entrySet().stream()
        .max(
            Comparator.<Map.Entry<String, Long>, Boolean>comparing(
                    heir -> preferred.contains(heir.getKey()) && heir.getValue() >= leastToWin)
                .thenComparing(Map.Entry::getValue))
        .map(Map.Entry::getKey);
  }

  private Map<String, MemberStatus> ask(List<String> asked, Request<MemberStatus> question) {
    return MemberPoll.take(network, members, asked, question, CALL_MS).answers();
  }
}
