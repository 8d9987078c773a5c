/**
 * Finds what is dead. It only proposes: {@code winnow.collector.safety} checks the result. Start at
 * {@link Search}. {@link Confirm} and {@link UnboundedConfirm} look up from the candidates, toward
 * the root; {@link Extend} looks down from the dead.
 */
package winnow.collector.search;
