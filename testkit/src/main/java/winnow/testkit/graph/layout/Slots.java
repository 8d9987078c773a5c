package winnow.testkit.graph.layout;

/**
 * The slots of two forests, in this order: the subject's branches, its trunk, the neighbours'
 * branches, and their trunk. The branches are measured in stripes.
 *
 * @param gap half of the neighbours in each stripe
 * @param trunk the objects in each of the two trunks
 */
public record Slots(long stripes, int gap, int trunk) {
  /** The subject's objects in each stripe. */
  public static final int STRIPE = 60;

  long subjectFoliage() {
    return stripes * STRIPE;
  }

  /** The subject's objects, which is also the first slot of the neighbours. */
  long subject() {
    return subjectFoliage() + trunk;
  }

  public long total() {
    return subject() + stripes * 2 * gap + trunk;
  }
}
