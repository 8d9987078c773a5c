package winnow.consensus;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;
import winnow.consensus.pace.WorkQueue;
import winnow.consensus.restart.KnownMembers;
import winnow.consensus.restart.RejoinTerms;
import winnow.model.LedgerMembers;
import winnow.runtime.Consensus.Place;
import winnow.runtime.Unavailable;

/**
 * One run of a Ratis server on a reconciled folder. Thread-safe. Once it is closed, by its owner or
 * by Ratis after an error, its methods throw {@link Unavailable}.
 */
final class OpenLog implements Closeable {
  private final Events events;
  private final Appends appends;
  private final RaftStateMachine delivery;
  private final RaftMessageFilter gate;
  private final Retention retention = new Retention();
  private final WorkQueue saves =
      new WorkQueue(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
  private final RaftServer server;
  private final RaftServer.Division division;
  private final AtomicBoolean closed = new AtomicBoolean();
  private final Pruner pruner;
  private final Candidacy candidacy;
  private final SegmentRoller roller = new SegmentRoller();
  private volatile long firstHeld;

  /** Blocks. */
  OpenLog(
      RatisConsensus.Settings settings,
      KnownMembers members,
      LogFolder folder,
      Place saved,
      Supplier<@Nullable RejoinTerms> admission,
      LongSupplier database,
      Events events,
      DirectCalls calls)
      throws IOException {
    // By default Ratis ends the process itself, as on a taken port, with no word of the cause.
    ExitUtils.disableSystemExit();
    this.events = events;
    pruner = new Pruner(folder);
    appends = new Appends(calls.loop(), this::division, this::endTerm);
    delivery = new RaftStateMachine(saved, events, folder, appends::accept);
    gate = new RaftMessageFilter(this::division, admission, database, delivery, folder, events);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeers.id(members.seat().place()))
            .setGroup(RaftGroup.valueOf(settings.groupId(), RaftPeers.atFirst(members)))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStateMachine(delivery)
            .setProperties(RatisTuning.properties(settings))
            .setParameters(
                new GatedTransport.Factory(
                        settings, members, gate, intake(), events, retention, calls)
                    .asParameters())
            .build();
    division = server.getDivision(settings.groupId());
    Completions.install(division, calls.loop());
    candidacy = new Candidacy(division);
    try {
      server.start();
    } catch (ExitUtils.ExitException e) {
      close();
      BindException taken =
          new BindException(
              "cannot listen on %s, the port after this ledger member's own; free it or choose another"
                  .formatted(RatisConsensus.Settings.raftAddress(settings.self())));
      taken.initCause(e);
      throw taken;
    }
    candidacy.beginAsFollower();
    VoteFile.install(division);
    Eviction.install(division.getRaftLog());
    gate.updateCandidateList();
    gate.setRunning(true);
    // A state that was copied, or outlived its log, may be from a term that the log never saw.
    // Ratis also reads a term file that it fails to look at as term 0.
    gate.fence(Math.max(saved.term(), last().term()));
  }

  RaftServer.Division division() {
    return division;
  }

  boolean isAlive() {
    return division.getInfo().isAlive() && division.getRaftLog().isOpened();
  }

  long term() {
    return division.getInfo().getCurrentTerm();
  }

  boolean leads(long term) {
    return division.getInfo().isLeader() && term() == term;
  }

  boolean leadsReadily(long term) {
    return division.getInfo().isLeaderReady() && leads(term);
  }

  Place last() {
    return orSaved(use(RaftLog::getLastEntryTermIndex));
  }

  Place durable() {
    return orSaved(use(log -> log.getTermIndex(log.getFlushIndex())));
  }

  private Place orSaved(@Nullable TermIndex entry) {
    return entry == null ? delivery.saved() : Terms.place(entry);
  }

  Intake intake() {
    return new Intake(gate, saves);
  }

  Appends appends() {
    return appends;
  }

  /** Blocks. */
  void fence(long term) {
    try {
      gate.fence(term);
    } catch (IOException e) {
      throw new Unavailable("the term cannot be raised: " + e.getMessage());
    }
  }

  /** Blocks. It deposes this member, which stands again at once. */
  boolean skipTerms(long count) {
    fence(term() + count);
    return candidacy.stand();
  }

  private void endTerm(long term) {
    try {
      fence(term + 1);
    } catch (Unavailable closing) {
      // A server that closes leads no more.
    }
  }

  /** Blocks. Null for an index that ends no entry. */
  byte @Nullable [] read(long index) {
    if (index > division.getRaftLog().getLastCommittedIndex()) {
      throw new Unavailable("this ledger member does not know entry " + index + " to be committed");
    }
    return entryEndingAt(index);
  }

  /** Blocks. The log's very first entry, committed or not, unless that has been cut. */
  Optional<byte[]> firstEntry() {
    long end = division.getRaftLog().getStartIndex() == 0 ? last().index() : -1;
    for (long index = 0; index <= end; index++) {
      byte[] entry = entryEndingAt(index);
      if (entry != null) {
        return Optional.of(entry);
      }
    }
    return Optional.empty();
  }

  /**
   * Blocks. What {@code find} gives for the newest entry after the saved state, committed or not,
   * for which it gives anything.
   */
  <T> Optional<T> newest(Function<byte[], Optional<T>> find) {
    for (long index = last().index(); index > delivery.saved().index(); index--) {
      Optional<T> found = Optional.ofNullable(entryEndingAt(index)).flatMap(find);
      if (found.isPresent()) {
        return found;
      }
    }
    return Optional.empty();
  }

  private byte @Nullable [] entryEndingAt(long index) {
    LogEntryProto last = piece(index);
    if (!EntryChunks.endsEntry(last)) {
      return null;
    }
    return EntryChunks.join(
        LongStream.rangeClosed(EntryChunks.firstIndex(last), index).mapToObj(this::piece).toList());
  }

  private LogEntryProto piece(long index) {
    LogEntryProto piece = use(log -> load(log, index));
    if (piece == null) {
      throw new Unavailable("this ledger member does not hold entry " + index);
    }
    return piece;
  }

  private @Nullable LogEntryProto load(RaftLog log, long index) {
    try {
      return log.get(index);
    } catch (RaftLogIOException e) {
      // The file may have been purged while it was read.
      if (log.getTermIndex(index) != null) {
        events.damaged();
      }
      return null;
    }
  }

  /** Each term opens with a configuration entry. */
  boolean hasCommittedInTerm() {
    return division.getRaftLog().getLastCommittedIndex()
        >= division.getRaftConf().getLogEntryIndex();
  }

  WorkQueue saves() {
    return saves;
  }

  /** Blocks. Ends this member's term, and leaves the next to another. */
  boolean handOver() {
    gate.abstain();
    endTerm(term());
    gate.abstain();
    return true;
  }

  Candidacy candidacy() {
    return candidacy;
  }

  /** The newest list in the log, committed or not. None if the log knows of no change. */
  LedgerMembers members() {
    return gate.members();
  }

  /** Blocks. Reads what no append can change meanwhile. */
  <T> T atRest(Supplier<T> read) {
    synchronized (gate) {
      return read.get();
    }
  }

  /** Blocks. A follower that is shut promises nothing more, but a candidate might still win. */
  boolean withdraw() {
    candidacy.allow(false);
    fence(division.getInfo().isFollower() ? 0 : term() + 1);
    return true;
  }

  /** Blocks. */
  void greet(RaftPeerId voter) {
    if (division.getInfo().isFollower()) {
      ((GatedTransport) server.getServerRpc()).greet(voter);
    }
  }

  void redialSilentFollowers() {
    if (division.getInfo().isLeader()) {
      var transport = (GatedTransport) server.getServerRpc();
      long last = division.getRaftLog().getFlushIndex();
      retention.followers().forEach(follower -> transport.redialIfSilent(follower, last));
    }
  }

  /** Blocks; one call at a time. Removes some whole segments that hold nothing after the cut. */
  void release(Place saved, long cut, long nowMs) throws IOException {
    delivery.saved(saved);
    long limit = Math.min(cut, saved.index());
    if (division.getInfo().isLeader()) {
      limit = retention.limit(limit, nowMs);
    }
    roller.rollIfOld(division.getRaftLog(), nowMs);
    Eviction.catchUp(division.getRaftLog());
    pruner.stepToward(limit, this::purge);
    firstHeld = division.getRaftLog().getStartIndex();
  }

  /** Where the files began after the last {@link #release}. */
  long firstHeld() {
    return firstHeld;
  }

  private CompletableFuture<Long> purge(long limit) {
    LogEntryProto edge = piece(limit);
    long upTo = EntryChunks.continuesInNext(edge) ? EntryChunks.firstIndex(edge) - 1 : limit;
    return Objects.requireNonNull(use(log -> log.purge(upTo)));
  }

  private <T> @Nullable T use(Function<RaftLog, @Nullable T> action) {
    try {
      return action.apply(division.getRaftLog());
    } catch (IllegalStateException | IllegalArgumentException e) {
      if (isAlive()) {
        throw e;
      }
      throw new Unavailable("this ledger member's log is closed");
    }
  }

  @Override
  public void close() throws IOException {
    if (!closed.getAndSet(true)) {
      gate.setRunning(false);
      delivery.stopWaiting();
      appends.close();
      server.close();
    }
  }
}
