/** The sweep limit: counting one commit's orphans together, and waiting for their approval. */
package winnow.collector.limit;
