package winnow.consensus.restart;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.message.Announce;
import winnow.model.message.Request;
import winnow.runtime.Consensus.Place;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/**
 * Keeps a member that may have lost its disk, or got an old one back, from undoing a commit.
 *
 * <p>Raft trusts a member to remember its votes and acknowledgements. A member cannot tell that it
 * has forgotten some, so after every start it moves through three states:
 *
 * <ol>
 *   <li><b>Shut.</b> It sends and answers nothing in Raft.
 *   <li><b>Admitted</b>, on terms that cover all it may have promised. These come from a leader
 *       that commits a fresh entry without it or, if no leader can be elected, from comparing logs
 *       with enough members, after fencing them so that no old promise can still complete a quorum.
 *       Failing both, they come from its own {@link Farewells}.
 *   <li><b>Proven</b>, once its own log reaches the admission's bar.
 * </ol>
 *
 * <p>An old disk may also hold an old list of members, so it goes by the newest that {@link
 * Seating} finds. journal/restart-rule.md has the argument.
 */
public final class RestartRule {
  private static final Logger LOG = LoggerFactory.getLogger(RestartRule.class);
  private static final long POLL_MS = 50;
  private static final long VOUCH_TIMEOUT_MS = 3000;
  private static final long COMPLAIN_MS = 10_000;

  /** How long a proven majority gets to elect a leader by itself. Its members may be cut apart. */
  private static final long ELECTION_PATIENCE_MS = 5_000;

  private final Loop loop;
  private final Network network;
  private final String self;
  private final KnownMembers members;
  private final Seating seating;
  private final Farewells farewells;
  private final Participant participant;

  private volatile @Nullable RejoinTerms admission;

  /** Whether it is proven only by having heard of no other member. It then obeys none. */
  private volatile boolean alone;

  private volatile boolean proven;
  private long complainAt;
  private long leaderlessSince;

  /** Changes at {@link #forget}, since evidence gathered before a loss says nothing about it. */
  private long life;

  private boolean stopping;

  public RestartRule(Loop loop, Network network, KnownMembers members, Participant participant) {
    this.loop = loop;
    this.network = network;
    this.self = members.self();
    this.members = members;
    this.participant = participant;
    seating = new Seating(loop, network, members, participant);
    farewells = new Farewells(network, members, this::proven);
  }

  public void start() {
    complainAt = loop.millis() + COMPLAIN_MS;
    forget();
    seating.start(this);
    farewells.serve();
    network.serve(MemberCalls.Ask.class, _ -> participant.standing(proven));
    network.serve(MemberCalls.Vouch.class, _ -> vouch());
    network.serve(
        MemberCalls.Fence.class,
        fence -> {
          if (alone && fence.term() > 0) {
            throw new Unavailable("this member leads by itself");
          }
          farewells.forgetAll();
          participant.fence(fence.term(), fence.epochAbove());
          return participant.standing(proven);
        });
    network.serve(
        MemberCalls.Force.class,
        force -> {
          if (!proven) {
            LoggerFactory.getLogger(Announce.LOGGER)
                .warn("FORCED RECOVERY: taking part from {}, on an operator's order", force);
            admit(force.admission(), 0, life);
          }
          return new Request.Done();
        });
    loop.repeat(POLL_MS, this::turn);
  }

  /** Null while the member is shut, or alone. Any thread may ask. */
  public @Nullable RejoinTerms admission() {
    RejoinTerms terms = admission;
    return alone ? null : terms;
  }

  /** Any thread may call. */
  public boolean proven() {
    return proven;
  }

  /** The running member has lost part of its log: it is shut again. */
  public void forget() {
    life = loop.random().nextLong();
    farewells.forgetAll();
    leaderlessSince = loop.millis();
    admission = null;
    proven = false;
    alone = false;
  }

  /** In a fiber: shuts this member for good, and leaves word of all that it has promised. */
  public void stop() {
    boolean knowsItsPromises = proven;
    stopping = true;
    forget();
    if (knowsItsPromises) {
      participant.withdraw();
      MemberStatus last = participant.standing(false);
      farewells.leave(life, new RejoinTerms(last.term() + 1, last.last()));
    }
  }

  /** The fence raises no term. It ends any farewell of the member that is about to be admitted. */
  private Place vouch() {
    Place fresh = participant.commitFresh();
    if (!MemberPoll.take(network, members.current(), new MemberCalls.Fence(0, 0))
        .hasProvenMajority()) {
      throw new Unavailable("too few members are proven");
    }
    return fresh;
  }

  private void turn() {
    seating.invitedTo().ifPresent(this::moveTo);
    alone = alone && proven && seating.listsOnlyItself();
    if (alone && seating.isOvertaken()) {
      LOG.error(
          "this member has led by itself, but its disk is an old copy, and the ledger's members are"
              + " {}. It gives up all that it wrote, and rejoins them. Correct its --ledgers",
          members.named());
      forget();
      participant.withdraw();
    }
    if (proven || stopping) {
      return;
    }
    long began = life;
    RejoinTerms held = admission;
    if (held != null && Places.reaches(participant.durable(), held.bar())) {
      admit(held, 0, began);
      return;
    }
    MemberPoll survey = seating.poll();
    seating.listedIn(survey.list()).ifPresent(this::moveTo);
    if (seating.isAlone(survey)) {
      alone = life == began;
      admit(
          new RejoinTerms(survey.fenceTerm() + LoneTerms.skip(loop.random()), Place.START),
          0,
          began);
      var _ = network.call(self, new MemberCalls.Stand(), VOUCH_TIMEOUT_MS);
    } else if (survey.answers().containsKey(self) || members.isInvited()) {
      rejoin(survey, held, began);
    } else {
      complain(survey);
    }
  }

  /** Ends the turn. */
  private void moveTo(Seat seat) {
    forget();
    participant.takeSeat(seat);
    throw new Unavailable("this member's log opens anew");
  }

  private void rejoin(MemberPoll survey, @Nullable RejoinTerms held, long began) {
    survey.agreedDatabase().ifPresent(participant::join);
    Optional<String> leader = survey.trustedLeader();
    if (leader.isPresent()) {
      leaderlessSince = loop.millis();
    }
    if (held == null && leader.isPresent()) {
      Place fresh = network.call(leader.get(), new MemberCalls.Vouch(), VOUCH_TIMEOUT_MS).await();
      if (survey.list().seatOf(self).isEmpty()) {
        // A newcomer has no promise to forget, so it must not count as a bad disk once it is added.
        participant.markWhole();
      }
      admit(new RejoinTerms(fresh.term(), fresh), survey.epochAbove(), began);
    } else if (needsComparison(survey, held) && suffices(survey)) {
      compare(survey, began);
    } else if (held == null && needsComparison(survey, null)) {
      farewells
          .claim(List.copyOf(survey.answers().keySet()), began)
          .ifPresentOrElse(
              terms -> admit(terms, survey.epochAbove(), began), () -> complain(survey));
    } else {
      complain(survey);
    }
  }

  /** An admitted member compares again only if the log that set its bar is gone. */
  private boolean needsComparison(MemberPoll survey, @Nullable RejoinTerms held) {
    return (!survey.hasProvenMajority() || loop.millis() - leaderlessSince > ELECTION_PATIENCE_MS)
        && (held == null || !Places.reaches(survey.newest(), held.bar()));
  }

  private boolean suffices(MemberPoll survey) {
    return survey.isConclusive() && survey.answers().containsKey(self);
  }

  private void compare(MemberPoll first, long began) {
    long term = first.fenceTerm() + (first.list().everyone().size() == 2 ? LoneTerms.LEAP : 0);
    MemberPoll fenced =
        MemberPoll.take(network, first.list(), new MemberCalls.Fence(term, first.epochAbove()));
    if (suffices(fenced)) {
      // After a restore every member comes this way, so whichever is elected knows of it.
      if (fenced.answers().values().stream().anyMatch(MemberStatus::restored)) {
        participant.markRestored();
      }
      admit(new RejoinTerms(term, fenced.newest()), fenced.epochAbove(), began);
    }
  }

  private void admit(RejoinTerms terms, long epochAbove, long began) {
    participant.fence(terms.term(), epochAbove);
    boolean reached = life == began && Places.reaches(participant.durable(), terms.bar());
    if (reached) {
      participant.markWhole();
    }
    if (life == began && !proven && !stopping) {
      proven = reached;
      admission = reached ? new RejoinTerms(terms.term(), Place.START) : terms;
      LOG.info("this member is {} at {}", reached ? "proven" : "admitted, and catching up", terms);
    }
  }

  private void complain(MemberPoll survey) {
    if (loop.millis() < complainAt) {
      return;
    }
    complainAt = loop.millis() + COMPLAIN_MS;
    List<String> listed = survey.list().everyone();
    if (!listed.contains(self) && survey.trustedLeader().isPresent()) {
      LOG.warn(
          "this node is not one of the ledger's members. Stop it and delete its folder, or run"
              + " `winnow ledger add {}`",
          self);
    } else if (listed.isEmpty() && members.seat().members() != 0) {
      LOG.warn(
          "this is the folder of {}, which does not fit --ledgers. Its disk may be from before a change"
              + " of members, but of {} only {} answer. Start the others, or correct --ledgers",
          members.seat(),
          members.named(),
          survey.heardFrom());
    } else if (listed.equals(List.of(self))) {
      LOG.warn(
          "this member's log says that it is the only one, but its disk may be an old copy, and of {}"
              + " only {} answer. Start the others or, if they were removed, take them out of --ledgers",
          members.named(),
          survey.heardFrom());
    } else if (survey.trustedLeader().isEmpty()) {
      LOG.warn(
          "the ledger has no leader, and this member cannot prove that its log is complete. Of {},"
              + " these answer: {}. A member answers once it has read its log. Start those that are"
              + " not running, with empty folders if theirs are gone; if too many disks are lost,"
              + " see `winnow force-recovery --help`. A node that is to be a further member waits for"
              + " `winnow ledger add`",
          listed,
          survey.answers());
    }
  }
}
