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
 *   <li><b>Proven</b>, once its own log reaches the admission's bar.
 * </ol>
 *
 * <p>journal/restart-rule.md has the argument.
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
  private final List<String> members;
  private final Participant participant;

  private volatile @Nullable RejoinTerms admission;
  private boolean proven;
  private long complainAt;
  private long leaderlessSince;

  /** Counts {@link #forget}, since evidence gathered before a loss says nothing about it. */
  private int life;

  public RestartRule(
      Loop loop, Network network, String self, List<String> members, Participant participant) {
    this.loop = loop;
    this.network = network;
    this.self = self;
    this.members = members;
    this.participant = participant;
  }

  public void start() {
    complainAt = loop.millis() + COMPLAIN_MS;
    leaderlessSince = loop.millis();
    network.serve(MemberCalls.Ask.class, _ -> participant.standing(proven));
    network.serve(MemberCalls.Vouch.class, _ -> participant.commitFresh());
    network.serve(
        MemberCalls.Fence.class,
        fence -> {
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

  /** Null while the member is shut. Any thread may ask. */
  public @Nullable RejoinTerms admission() {
    return admission;
  }

  public boolean proven() {
    return proven;
  }

  /** The running member has lost part of its log: it is shut again. */
  public void forget() {
    life++;
    leaderlessSince = loop.millis();
    admission = null;
    proven = false;
  }

  private void turn() {
    if (proven) {
      return;
    }
    int began = life;
    if (members.size() == 1) {
      admit(new RejoinTerms(0, Place.START), 0, began);
      return;
    }
    RejoinTerms held = admission;
    if (held != null && Places.reaches(participant.durable(), held.bar())) {
      admit(held, 0, began);
      return;
    }
    MemberPoll survey = MemberPoll.take(network, members, new MemberCalls.Ask());
    survey.agreedDatabase().ifPresent(participant::join);
    Optional<String> leader = survey.trustedLeader();
    if (leader.isPresent()) {
      leaderlessSince = loop.millis();
    }
    if (held == null && leader.isPresent()) {
      Place fresh = network.call(leader.get(), new MemberCalls.Vouch(), VOUCH_TIMEOUT_MS).await();
      admit(new RejoinTerms(fresh.term(), fresh), survey.epochAbove(), began);
    } else if (needsComparison(survey, held) && suffices(survey)) {
      compare(survey, began);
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

  private void compare(MemberPoll first, int began) {
    long term = first.fenceTerm();
    MemberPoll fenced =
        MemberPoll.take(network, members, new MemberCalls.Fence(term, first.epochAbove()));
    if (suffices(fenced)) {
      admit(new RejoinTerms(term, fenced.newest()), fenced.epochAbove(), began);
    }
  }

  private void admit(RejoinTerms terms, long epochAbove, int began) {
    participant.fence(terms.term(), epochAbove);
    boolean reached = life == began && Places.reaches(participant.durable(), terms.bar());
    if (reached) {
      participant.markWhole();
    }
    if (life == began && !proven) {
      proven = reached;
      admission = reached ? new RejoinTerms(terms.term(), Place.START) : terms;
      LOG.info("this member is {} at {}", reached ? "proven" : "admitted, and catching up", terms);
    }
  }

  private void complain(MemberPoll survey) {
    if (survey.trustedLeader().isEmpty() && loop.millis() >= complainAt) {
      complainAt = loop.millis() + COMPLAIN_MS;
      LOG.warn(
          "the ledger has no leader, and this member cannot prove that its log is complete. Of {},"
              + " these answer: {}. A member answers once it has read its log. Start those that are"
              + " not running, with empty folders if theirs are gone; if too many disks are lost,"
              + " see `winnow force-recovery --help`",
          members,
          survey.answers());
    }
  }
}
