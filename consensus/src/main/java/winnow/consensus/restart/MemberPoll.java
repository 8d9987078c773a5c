package winnow.consensus.restart;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import winnow.model.message.Request;
import winnow.runtime.Consensus.Place;
import winnow.runtime.Network;

/**
 * The answers of those members that answered one round of questions.
 *
 * @param members how many the ledger has
 * @param answers by address
 */
record MemberPoll(int members, Map<String, MemberStatus> answers) {
  private static final long TIMEOUT_MS = 1000;

  /**
   * In a fiber. A member that was given another list of members does not count, and nor does one of
   * another database. An asker with no database yet goes by the majority.
   */
  static MemberPoll take(Network network, List<String> members, Request<MemberStatus> question) {
    return take(network, members, members, question, TIMEOUT_MS);
  }

  /** In a fiber: the same, for some of the members or with other patience. */
  static MemberPoll take(
      Network network,
      List<String> members,
      List<String> asked,
      Request<MemberStatus> question,
      long timeoutMs) {
    Map<String, MemberStatus> answers = network.canvass(asked, question, timeoutMs);
    answers
        .entrySet()
        .removeIf(each -> !each.getValue().seat().equals(Seat.of(each.getKey(), members)));
    MemberPoll survey = new MemberPoll(members.size(), answers);
    if (survey.databases().count() > 1) {
      long agreed = survey.agreedDatabase().orElse(0);
      answers.values().removeIf(answer -> answer.database() != 0 && answer.database() != agreed);
    }
    return survey;
  }

  /** The database that a majority of the members have. */
  OptionalLong agreedDatabase() {
    return databases().filter(this::isOfAMajority).findAny();
  }

  private LongStream databases() {
    return answers.values().stream()
        .mapToLong(MemberStatus::database)
        .filter(it -> it != 0)
        .distinct();
  }

  private boolean isOfAMajority(long database) {
    return count(answer -> answer.database() == database) >= majority();
  }

  int majority() {
    return members / 2 + 1;
  }

  /**
   * Whether the newest of these logs must hold every committed entry: a majority is left after
   * setting aside one disk that may be silently old, or all that are visibly incomplete. Once a
   * member has a database, a log that does not show the same is as good as empty: it may be a
   * stranger's.
   */
  boolean isConclusive() {
    long database = databases().findAny().orElse(0);
    long incomplete =
        count(
            answer ->
                answer.condition() != Condition.WHOLE
                    || (database != 0 && answer.claimed() != database));
    return answers.size() - Math.max(1, incomplete) >= majority() || isFirstBoot();
  }

  private boolean isFirstBoot() {
    return members
        == count(
            answer -> answer.last().equals(Place.START) && answer.condition() != Condition.DAMAGED);
  }

  /** Whether enough members are proven to elect a leader with nobody else's help. */
  boolean hasProvenMajority() {
    return count(MemberStatus::proven) >= majority();
  }

  Optional<String> leader() {
    return answers.entrySet().stream()
        .filter(answer -> answer.getValue().leading())
        .max(Comparator.comparingLong(answer -> answer.getValue().term()))
        .map(Map.Entry::getKey);
  }

  /**
   * The leader, unless it may be another database's that stands at a member's address. One that has
   * not yet founded or replayed its database cannot show whose it is, and soon will have.
   */
  Optional<String> trustedLeader() {
    return leader()
        .filter(
            leader ->
                agreedDatabase()
                    .equals(OptionalLong.of(requireNonNull(answers.get(leader)).database())));
  }

  Place newest() {
    return answers.values().stream().map(MemberStatus::last).max(Places.ORDER).orElse(Place.START);
  }

  /**
   * A term above any that has had a leader, and no lower than any with a forgotten vote. A
   * candidate that did not answer is at most one term ahead: its pre-vote brought a majority to the
   * one before.
   */
  long fenceTerm() {
    return answers.values().stream().mapToLong(MemberStatus::term).max().orElse(0) + 1;
  }

  long epochAbove() {
    return answers.values().stream().mapToLong(MemberStatus::epochAbove).max().orElse(0);
  }

  private long count(Predicate<MemberStatus> test) {
    return answers.values().stream().filter(test).count();
  }
}
