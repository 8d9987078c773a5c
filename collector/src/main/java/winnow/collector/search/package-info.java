/**
 * Finds what is dead. It only proposes: {@code winnow.collector.safety} checks the result. Start at
 * {@link Search}. {@link Confirm} and {@link UnboundedConfirm} look up from the candidates, toward
 * the root; {@link Extend} looks down from the dead. Where the judge has many objects in doubt, a
 * {@link Fall} finds the dead among them.
 */
package winnow.collector.search;
