package winnow.simulator.mutant;

import static winnow.simulator.mutant.Edits.swap;

import java.util.List;
import winnow.simulator.mutant.ToldMutants.Told;

/** The rules of a commit's edits. */
final class ListEditMutants {
  private static final String STORIES = "ListEditStoriesTest";

  static final List<Told> TOLD =
      List.of(
          new Told(
              new Mutant(
                  "edit_position",
                  swap(
                      "gateway/EditedObjects",
                      "Sighting.of(object, position)",
                      "Sighting.of(object, new Position(Long.MAX_VALUE, position.term()))")),
              STORIES,
              "editsOfOneFolderThroughEveryGatewayAllCommit",
              "has not the effect of its edits"),
          new Told(
              new Mutant(
                  "edit_locks",
                  swap(
                      "gateway/Purpose",
                      "proposal.commit().writes().size()",
                      "transaction.writes().size()")),
              STORIES,
              "aPreparedEditKeepsOutAnother",
              "passes the locks"));

  private ListEditMutants() {}
}
