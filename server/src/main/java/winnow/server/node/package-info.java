/** One node as a process: its settings, JVM, folder and log. Start at {@link NodeProcess}. */
package winnow.server.node;
