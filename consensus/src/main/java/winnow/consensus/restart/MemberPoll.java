package winnow.consensus.restart;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import winnow.model.LedgerMembers;
import winnow.model.message.Request;
import winnow.runtime.Consensus.Place;
import winnow.runtime.Network;

/**
 * The answers of those members that answered one round of questions.
 *
 * @param list whose members these are
 * @param answers by address
 * @param heardFrom also those that answered and do not count
 */
record MemberPoll(LedgerMembers list, Map<String, MemberStatus> answers, Set<String> heardFrom) {
  private static final long TIMEOUT_MS = 1000;

  MemberPoll(LedgerMembers list, Map<String, MemberStatus> answers) {
    this(list, answers, answers.keySet());
  }

  /** In a fiber. */
  static MemberPoll take(Network network, LedgerMembers list, Request<MemberStatus> question) {
    return take(network, list, list.everyone(), question, TIMEOUT_MS);
  }

  /** In a fiber: the same, for some of the members or with other patience. */
  static MemberPoll take(
      Network network,
      LedgerMembers list,
      List<String> asked,
      Request<MemberStatus> question,
      long timeoutMs) {
    return among(list, network.canvass(asked, question, timeoutMs));
  }

  static MemberPoll follow(Network network, LedgerMembers founders, List<String> seeds) {
    return follow(network, founders, seeds, TIMEOUT_MS);
  }

  /**
   * In a fiber: polls under the list in the newest log that answers, and asks that list's members
   * in turn, until it names nobody new.
   *
   * @param founders stand for the list of a log that knows of no change
   */
  static MemberPoll follow(
      Network network, LedgerMembers founders, List<String> seeds, long timeoutMs) {
    Map<String, MemberStatus> heard = new LinkedHashMap<>();
    Set<String> asked = new LinkedHashSet<>();
    LedgerMembers list = founders;
    for (List<String> next = seeds;
        !next.isEmpty();
        next = list.everyone().stream().filter(it -> !asked.contains(it)).toList()) {
      asked.addAll(next);
      heard.putAll(network.canvass(next, new MemberCalls.Ask(), timeoutMs));
      list = newestList(founders, heard);
    }
    return among(list, heard);
  }

  /** A newcomer's log says nothing until it lists the newcomer. */
  private static LedgerMembers newestList(LedgerMembers founders, Map<String, MemberStatus> heard) {
    return heard.entrySet().stream()
        .filter(each -> listOf(each.getValue(), founders).seatOf(each.getKey()).isPresent())
        .map(Map.Entry::getValue)
        .max(
            Comparator.comparing(MemberStatus::last, Places.ORDER)
                .thenComparingLong(answer -> answer.list().version()))
        .map(answer -> listOf(answer, founders))
        .orElse(founders);
  }

  private static LedgerMembers listOf(MemberStatus answer, LedgerMembers founders) {
    return answer.list().isChanged() ? answer.list() : founders;
  }

  /**
   * A node in another seat than the list gives it does not count, and nor does one of another
   * database. An asker with no database yet goes by the majority.
   */
  private static MemberPoll among(LedgerMembers list, Map<String, MemberStatus> heard) {
    Map<String, MemberStatus> answers =
        new LinkedHashMap<>(
            Maps.filterEntries(
                heard, each -> each.getValue().seat().isHeldBy(each.getKey(), list)));
    MemberPoll survey = new MemberPoll(list, answers, heard.keySet());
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
    return list.quorums().stream()
        .anyMatch(
            members ->
                count(members, answer -> answer.database() == database) > members.size() / 2);
  }

  boolean hasMajority() {
    return isMajority(_ -> true);
  }

  /**
   * Whether the newest of these logs must hold every committed entry: a majority is left after
   * setting aside one disk that may be silently old, or all that are visibly incomplete. Once a
   * member has a database, a log that does not show the same is as good as empty: it may be a
   * stranger's. Two members commit only together, so there one whole log is enough.
   */
  boolean isConclusive() {
    long database = databases().findAny().orElse(0);
    Predicate<MemberStatus> whole =
        answer ->
            answer.condition() == Condition.WHOLE
                && (database == 0 || answer.claimed() == database);
    return list.everyone().size() > 1
        && list.equals(newestList(list.isChanged() ? LedgerMembers.NONE : list, answers))
        && (isFirstBoot()
            || (answers.values().stream().anyMatch(whole)
                && list.quorums().stream().allMatch(members -> outvotes(members, whole))));
  }

  private boolean outvotes(List<String> members, Predicate<MemberStatus> whole) {
    long answered = count(members, _ -> true);
    return members.size() <= 2
        ? answered == members.size()
        : Math.min(answered - 1, count(members, whole)) > members.size() / 2;
  }

  private boolean isFirstBoot() {
    return list.seats().size()
        == count(
            list.addresses(),
            answer -> answer.last().equals(Place.START) && answer.condition() != Condition.DAMAGED);
  }

  /** Whether enough members are proven to elect a leader with nobody else's help. */
  boolean hasProvenMajority() {
    return isMajority(MemberStatus::proven);
  }

  private boolean isMajority(Predicate<MemberStatus> test) {
    return list.quorums().stream().allMatch(members -> count(members, test) > members.size() / 2);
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

  private long count(List<String> members, Predicate<MemberStatus> test) {
    return members.stream().filter(answers::containsKey).map(answers::get).filter(test).count();
  }
}
