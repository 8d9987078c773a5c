/**
 * The protocols of import ({@link Loading}) and export ({@link Passes}). They are deciding code, so
 * the simulator runs them; {@code winnow.backup} adds the files and threads.
 */
package winnow.transfer;
