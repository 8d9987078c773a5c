package winnow.world;

/**
 * How the network treats each message between two machines. Unequal delays reorder messages.
 *
 * @param loss the chance that it is lost
 * @param repeat the chance that a request arrives again, up to {@code straggleMillis} later
 * @param straggle the chance that it is held back, for up to {@code straggleMillis}
 * @param latencyMicros the longest ordinary delay
 */
public record Weather(
    double loss, double repeat, double straggle, long straggleMillis, long latencyMicros) {
  public static final Weather CALM = new Weather(0, 0, 0, 0, 500);
  public static final Weather STORMY = new Weather(0.05, 0.05, 0.05, 1_000, 5_000);
}
