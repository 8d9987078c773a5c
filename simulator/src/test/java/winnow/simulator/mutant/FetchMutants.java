package winnow.simulator.mutant;

import static winnow.simulator.mutant.Edits.drop;
import static winnow.simulator.mutant.Edits.swap;

import java.util.List;
import winnow.simulator.mutant.ToldMutants.Told;

/** The rules of reads that do not ask the leader. */
final class FetchMutants {
  private static final String FETCHES = "gateway/read/Fetches";
  private static final String STORIES = "api.FetchStoriesTest";

  static final List<Told> TOLD =
      List.of(
          new Told(
              new Mutant("fetch_waits", swap(FETCHES, "_ -> need,", "_ -> 0,")),
              STORIES,
              "copiesThatLackTheTidGiveNoAnswer",
              "shows as PRESENT"),
          new Told(
              new Mutant(
                  "fetch_history", drop(FETCHES, "throw Refusal.ofLostHistory(fetch.at());")),
              STORIES,
              "aFetchThatSpansARecoveryIsNotAnsweredFromTheNewHistory",
              "a fetch of the lost history"));

  private FetchMutants() {}
}
