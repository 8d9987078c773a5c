package winnow.store.objects.runs;

/**
 * The sizes of the runs of old versions. No answer depends on these values.
 *
 * @param versionsARun sealing a run sorts so many in one step of the loop
 * @param versionsAPage a look-up reads one page of each run that may have its object
 * @param mostRuns a look-up may have to ask the filter of each
 */
public record RunTuning(int versionsARun, int versionsAPage, int mostRuns) {
  public static final RunTuning STANDARD = new RunTuning(16_384, 64, 512);
}
