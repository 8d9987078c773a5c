/**
 * The ports of {@code winnow.runtime} on a seeded clock, network and disk, with faults to inflict
 * on each. It knows nothing of the database. Start at {@link World}.
 */
package winnow.world;
