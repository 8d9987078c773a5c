/**
 * The ports through which deciding code gets time, randomness, network and disk. Read {@link Loop}
 * first: it says what "in a fiber" means everywhere else. {@code winnow.platform} is the real
 * implementation, and {@code winnow.world} the seeded one.
 */
package winnow.runtime;
