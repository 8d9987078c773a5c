/**
 * Turns each record of the log into each index partition's {@link Share}. It runs where the stream
 * is served. Start at {@link Analyser}.
 */
package winnow.collector.analyser;
