/**
 * The {@link Request}s that one module sends to another, grouped by who answers. Those that stay
 * inside a module are declared there.
 */
package winnow.model.message;
