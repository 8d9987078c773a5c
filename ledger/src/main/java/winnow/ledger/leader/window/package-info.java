/** The leader's part in the grace window: when its clock ticks, and which versions outlast it. */
package winnow.ledger.leader.window;
