package winnow.simulator.workload;

import winnow.simulator.Dice;

/**
 * How one run's clients behave.
 *
 * @param objects about how many objects they keep alive
 * @param thinkMs the longest pause between one editor's commits
 * @param aim the chance that an edit picks an object that is condemned or about to fall due
 * @param pounce the chance that a step of a sweep sets off a commit at once
 * @param backLinks the chance that a new object refers to its parent
 * @param retries the chance that a request is also sent a second time, unprompted
 * @param reads the chance of a read just before, and of one just after, a change to the same
 *     objects
 * @param twoSteps the chance that a transaction is prepared first
 * @param bodyBytes the longest body
 */
public record Habits(
    int editors,
    int objects,
    long thinkMs,
    double aim,
    double pounce,
    double backLinks,
    double retries,
    double reads,
    double twoSteps,
    int bodyBytes) {
  public static Habits draw(Dice dice) {
    return new Habits(
        dice.oneOf(1, 2, 3),
        dice.oneOf(4, 6, 10, 15, 30),
        dice.oneOf(100L, 400L, 400L, 1_500L),
        dice.oneOf(0.0, 0.1, 0.3, 0.6),
        dice.oneOf(0.0, 0.2, 0.5, 0.9),
        dice.oneOf(0.0, 0.3, 1.0),
        dice.oneOf(0.0, 0.1, 0.4),
        dice.oneOf(0.0, 0.2, 0.7),
        dice.oneOf(0.0, 0.0, 0.0, 0.2, 0.8),
        dice.oneOf(20, 200, 200, 20_000));
  }

  public Habits slower(int times) {
    return new Habits(
        editors,
        objects,
        thinkMs * times,
        aim,
        pounce,
        backLinks,
        retries,
        reads,
        twoSteps,
        bodyBytes);
  }

  /** Enough bodies of about a page that the living and the dead share many. */
  public Habits bulky() {
    return new Habits(
        editors, 30, thinkMs, aim, pounce, backLinks, retries, reads, twoSteps, 12_000);
  }
}
