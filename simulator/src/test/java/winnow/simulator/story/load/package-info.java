/** Stories of heavy load, slow nodes, memory and large clusters. */
package winnow.simulator.story.load;
