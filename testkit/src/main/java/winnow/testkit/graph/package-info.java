/**
 * Makes objects and knows what each must read as. A {@link Site} is the whole model of a run. Small
 * parts of it remember each object ({@link Known}); large ones compute them ({@link Forest}).
 */
package winnow.testkit.graph;
