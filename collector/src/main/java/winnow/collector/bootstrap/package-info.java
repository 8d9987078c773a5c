/**
 * Builds the index from the stores. The collector whose {@link Turn} it is runs the {@link
 * Bootstrap}, and a {@link GraphSender} on each store sends its share to the new copies.
 */
package winnow.collector.bootstrap;
