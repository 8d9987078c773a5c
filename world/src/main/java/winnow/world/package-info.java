/**
 * The ports of {@code winnow.runtime} on a seeded clock, network and disk, with faults to inflict
 * on each. Start at {@link World}. Only {@link JudgeOracle} knows anything of the database.
 */
package winnow.world;
