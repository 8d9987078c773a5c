/**
 * What every member derives from the committed log, and how it is kept on disk. Start at {@link
 * LedgerState}; {@link GraceClock} says when a TID leaves the window.
 */
package winnow.ledger.state;
