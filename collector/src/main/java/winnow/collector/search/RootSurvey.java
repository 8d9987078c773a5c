package winnow.collector.search;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.replica.chain.Shortcuts;
import winnow.runtime.Promise;

/**
 * Finds a sample of the objects that the root reaches, in few round trips however deep they lie. It
 * joins {@link Shortcuts} along the hints of all rows, so it may miss some, and each that it names
 * has a true path.
 */
public final class RootSurvey implements Shortcuts.Graph {
  /**
   * @param position every reference of the samples' paths was read at or after it
   * @param every one object in so many is a sample
   */
  public record Reached(IdSet samples, long position, int every) {}

  private final SearchContext context;
  private Viewpoint view;

  private RootSurvey(SearchContext context) {
    this.context = context;
    view = context.view();
  }

  /** In a fiber. Returns nothing if it is no longer wanted before it has ended. */
  public static Optional<Reached> run(SearchContext context, BooleanSupplier wanted) {
    context.replica().counters().get("searches_surveyed").increment();
    RootSurvey survey = new RootSurvey(context);
    Shortcuts shortcuts = ShortcutService.shortcutsOver(survey, context);
    while (wanted.getAsBoolean() && !shortcuts.isDone()) {
      shortcuts.advance();
    }
    ShortcutService.endTurn(context, ShortcutService.Purpose.PROOF);
    if (!shortcuts.isDone()) {
      return Optional.empty();
    }
    IdSet samples = shortcuts.against().beyond(IdSet.of(Ids.ROOT));
    return Optional.of(new Reached(samples, survey.view.position(), shortcuts.every()));
  }

  /**
   * The walks begin after the last listing. The later their position, the more commits they serve.
   */
  @Override
  public Promise<Shortcuts.Samples> samples(int partition, long from, int every) {
    view = view.at(Math.max(view.position(), context.replica().position()));
    return ShortcutService.partitions(context, view, ShortcutService.Purpose.PROOF)
        .samples(partition, from, every);
  }

  @Override
  public Promise<Shortcuts.Links> links(int partition, IdSet ids) {
    return ShortcutService.partitions(context, view, ShortcutService.Purpose.PROOF)
        .links(partition, ids);
  }
}
