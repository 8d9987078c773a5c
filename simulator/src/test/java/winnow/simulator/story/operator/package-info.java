/** Stories of an operator's orders, the status, exports, imports and salvage. */
package winnow.simulator.story.operator;
