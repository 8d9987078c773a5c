package winnow.model.message;

import winnow.model.HistoryId;
import winnow.model.IdSet;
import winnow.model.SweepLimit;
import winnow.model.Token;
import winnow.model.codec.Since;
import winnow.model.codec.Tag;

/** An operator's change to the cluster. */
public sealed interface Order {
  /**
   * Makes an order act once, and never on a state that is newer than the order.
   *
   * @param position where the log ended when the order was made
   * @param nonce random, and the same in every repeat of the order
   */
  record Ticket(long position, long nonce) {}

  /**
   * Asks the ledger's leader to carry out an order.
   *
   * @param ownTicket whether the caller brought the ticket. If not, its repeats have other nonces
   * @param author the name of the caller's token, or empty
   */
  @RequestId(value = 0xbc37a01569eff9d8L, cost = Cost.PROMPT)
  record Give(Ticket ticket, boolean ownTicket, Order order, @Since(6) String author)
      implements Request<Answer> {
    public Give(Ticket ticket, boolean ownTicket, Order order) {
      this(ticket, ownTicket, order, "");
    }
  }

  /** What became of an order. */
  sealed interface Answer {}

  /** It took effect at this TID, which for a pause is its id. */
  @Tag(0)
  record CarriedOut(long tid) implements Answer {}

  @Tag(1)
  record Refused(String reason) implements Answer {}

  /** It would undo something that was done after it was made. */
  @Tag(2)
  record Outdated(String reason) implements Answer {}

  /** It does not act now, and it is not known whether an earlier copy did. */
  @Since(5)
  @Tag(3)
  record Forgotten(String reason) implements Answer {}

  /** Adds a pause, beside any others. */
  @Tag(0)
  record Pause(String reason) implements Order {}

  /** Ends the pause with this id, or with 0 the only one. */
  @Tag(1)
  record Resume(long pause) implements Order {
    public Resume() {
      this(0);
    }
  }

  /**
   * Adds a hold, or renews the one with this name.
   *
   * @param from keeps only what is reachable at this TID or later; 0 keeps all that can be read
   * @param shorten whether a renewal may bring the hold's end forward
   * @param history the one that came with {@code from}
   */
  @Tag(2)
  record Hold(String name, long lifetimeMs, long from, boolean shorten, HistoryId history)
      implements Order {
    public Hold(String name, long lifetimeMs, long from, boolean shorten) {
      this(name, lifetimeMs, from, shorten, HistoryId.NONE);
    }

    public Hold(String name, long lifetimeMs) {
      this(name, lifetimeMs, 0, false);
    }
  }

  @Tag(3)
  record ReleaseHold(String name) implements Order {}

  @Tag(4)
  record SetGrace(long graceMs) implements Order {}

  @Tag(5)
  record SetSweepLimit(SweepLimit limit) implements Order {
    public SetSweepLimit(long objects) {
      this(SweepLimit.ofObjects(objects));
    }
  }

  /** Lets the orphans of one commit go past the limit. The status shows its TID as a sweep's id. */
  @Tag(6)
  record Approve(long sweep) implements Order {}

  /** Moves a node's partitions elsewhere, and forgets the node once it is empty and stopped. */
  @Tag(7)
  record Drain(String node) implements Order {}

  /** Builds the index afresh from the stores. */
  @Tag(8)
  record Rebuild() implements Order {}

  /** Builds only these partitions of the index afresh, if the others can be kept. */
  @Since(6)
  @Tag(31)
  record RebuildPartitions(IdSet partitions) implements Order {}

  /** Takes the backups that have stopped out of the status. One that runs reports again. */
  @Tag(9)
  record ForgetBackups() implements Order {}

  /** Raises the cluster's version, after which no program that lacks it can take part. */
  @Tag(110)
  record FinalizeUpgrade(int clusterVersion) implements Order {}

  /**
   * An order that any other outdates, if that is carried out after its ticket was made. It thus
   * acts only under the pauses, holds and settings that its sender saw after getting the ticket.
   */
  interface IfNext {}

  @Tag(120)
  @Since(5)
  record ResumeIfNext(long pause) implements Order, IfNext {}

  @Tag(121)
  @Since(5)
  record ApproveIfNext(long sweep) implements Order, IfNext {}

  /** Has the leader add the ledger node at this address to the members, once it has caught up. */
  @Tag(160)
  @Since(6)
  record AddLedgerMember(String address) implements Order {}

  /** Has the leader remove this member, or give up adding it. */
  @Tag(161)
  @Since(6)
  record RemoveLedgerMember(String address) implements Order {}

  /** Sets how long a node may be silent before its copies are made again elsewhere. */
  @Tag(162)
  @Since(6)
  record SetRepairAfter(long afterMs) implements Order {}

  /** Holds back the repair of a rack's nodes for so long. With 0 it ends that. */
  @Tag(163)
  @Since(6)
  record SetMaintenance(String rack, long forMs) implements Order {}

  /** Takes a node that has stopped for good out of the status. */
  @Tag(164)
  @Since(6)
  record ForgetNode(String node) implements Order {}

  /** Adding the very token that is there changes nothing. */
  @Tag(190)
  @Since(6)
  record AddToken(Token token) implements Order {}

  @Tag(191)
  @Since(6)
  record RevokeToken(String name) implements Order {}
}
