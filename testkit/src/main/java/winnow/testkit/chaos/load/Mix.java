package winnow.testkit.chaos.load;

/**
 * How much the clients do.
 *
 * @param rate ordinary commits a second
 * @param burst the objects in each very large subtree that is dropped, and in one that is kept by
 *     use alone, or 0 for none
 * @param live the objects in a subtree that stays to the end, or 0 for none
 * @param largest whether to make commits at the size limit
 */
public record Mix(int rate, int burst, int live, boolean largest) {}
