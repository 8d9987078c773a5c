/** Stories of auditing the index and building it anew. */
package winnow.simulator.story.index;
