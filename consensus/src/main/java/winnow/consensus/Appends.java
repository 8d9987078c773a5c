package winnow.consensus;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.LedgerMembers;
import winnow.runtime.Consensus.Place;

/**
 * Submits entries to Ratis from one thread, so that they enter the log in order and Ratis's locks
 * never hold up the ledger's loop. Once Ratis refuses a piece, the term ends: nothing later may
 * follow the hole.
 */
final class Appends implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Appends.class);

  private final Executor thread;
  private final ClientId client = ClientId.randomId();
  private final Supplier<RaftServer.Division> division;
  private final LongConsumer endTerm;

  // Guarded by this.
  private long calls;
  private long endedTerm;
  private long submittingTerm;
  private boolean accepted;

  Appends(Executor thread, Supplier<RaftServer.Division> division, LongConsumer endTerm) {
    this.thread = thread;
    this.division = division;
    this.endTerm = endTerm;
  }

  void append(long term, byte[] entry) {
    thread.execute(() -> EntryChunks.split(entry).forEach(piece -> submit(term, piece, null)));
  }

  /** Appends an entry of the protocol's own. The result never comes if it does not commit. */
  void appendOwn(long term, Consumer<Place> committed) {
    thread.execute(() -> submit(term, EntryChunks.own(), committed));
  }

  /** Has Ratis catch a newcomer up, and commit the list together with the old and then alone. */
  CompletableFuture<RaftClientReply> reconfigure(LedgerMembers from, LedgerMembers to) {
    var arguments =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(RaftPeers.peers(from.seats(), from.version()))
            .setListenersInCurrentConf(List.of())
            .setServersInNewConf(RaftPeers.peers(to.seats(), to.version()))
            .build();
    RaftServer.Division server = division.get();
    StaleSenders.remove(server);
    CandidateList.showPresentAddresses(server, from);
    try {
      return server
          .getRaftServer()
          .setConfigurationAsync(
              new SetConfigurationRequest(
                  ClientId.randomId(),
                  server.getId(),
                  server.getMemberId().getGroupId(),
                  0,
                  arguments));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Ratis asks this, under its lock, from within {@link #submit}. */
  boolean accept() {
    accepted = division.get().getInfo().getCurrentTerm() == submittingTerm;
    return accepted;
  }

  private synchronized void submit(
      long term, ByteString piece, @Nullable Consumer<Place> committed) {
    if (term <= endedTerm) {
      return;
    }
    submittingTerm = term;
    accepted = false;
    try {
      CompletableFuture<RaftClientReply> reply =
          ((RaftClientAsynchronousProtocol) division.get())
              .submitClientRequestAsync(request(piece));
      if (accepted && (!reply.isDone() || reply.join().isSuccess())) {
        if (committed != null) {
          var _ = reply.thenAccept(done -> report(term, done, committed));
        }
        return;
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("an append in term {} failed, so this member gives up the lead", term, e);
    }
    endedTerm = term;
    endTerm.accept(term);
  }

  private static void report(long term, RaftClientReply reply, Consumer<Place> committed) {
    if (reply.isSuccess()) {
      committed.accept(new Place(term, reply.getLogIndex()));
    }
  }

  private RaftClientRequest request(ByteString piece) {
    return RaftClientRequest.newBuilder()
        .setClientId(client)
        .setServerId(division.get().getId())
        .setGroupId(division.get().getMemberId().getGroupId())
        .setCallId(++calls)
        .setMessage(Message.valueOf(piece))
        .setType(RaftClientRequest.writeRequestType())
        .build();
  }

  /** Nothing is submitted once this has returned. */
  @Override
  public synchronized void close() {
    endedTerm = Long.MAX_VALUE;
  }
}
