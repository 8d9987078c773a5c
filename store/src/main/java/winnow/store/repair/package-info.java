/**
 * Finding damaged bodies, and fetching them from other copies.
 *
 * <p>Every read checks the body's checksum, and the scrub reads each current body about once a
 * week. Any sign of damage starts a check of all bodies. A copy serves while it checks and repairs,
 * but does not count as caught up.
 */
package winnow.store.repair;
