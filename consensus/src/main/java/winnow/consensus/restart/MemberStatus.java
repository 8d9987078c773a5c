package winnow.consensus.restart;

import winnow.model.LedgerMembers;
import winnow.model.codec.Since;
import winnow.runtime.Consensus.Place;

/**
 * One member's answer to "how far are you?".
 *
 * @param database the TID at which its database was founded, or 0 while it knows of none
 * @param claimed the same, or else the database that its log would found if it were committed, or 0
 * @param last the end of its log, or of its saved state if the log is empty
 * @param epochAbove the TID named by the newest forced recovery that it knows of, or 0
 * @param list the newest in its log, or none if the log knows of no change
 * @param restored whether it has been told that all disks are older copies, and knows of no leader
 *     that has acted on that
 */
public record MemberStatus(
    Seat seat,
    long database,
    long claimed,
    long term,
    Place last,
    Condition condition,
    boolean proven,
    boolean leading,
    long epochAbove,
    @Since(6) LedgerMembers list,
    @Since(7) boolean restored) {}
