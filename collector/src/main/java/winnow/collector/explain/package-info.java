/**
 * Answers an operator's {@code explain} ({@link Explainer}) and {@code preview} ({@link
 * Previewer}). No sweep depends on anything here.
 */
package winnow.collector.explain;
