package winnow.server.api.calls;

import winnow.gateway.Database;
import winnow.gateway.rescue.RescueCheck;
import winnow.v1.RescueVerdict;
import winnow.v1.RescueVerdict.Outcome;

/** The verdict on a rescue, as the API gives it. */
final class RescueVerdicts {
  private RescueVerdicts() {}

  /** In a fiber. */
  static RescueVerdict of(Database database, RescueCheck.Verdict verdict) {
    RescueVerdict.Builder reply = RescueVerdict.newBuilder();
    return (switch (verdict) {
          case RescueCheck.Kept _ -> reply.setOutcome(Outcome.KEPT);
          case RescueCheck.NotKnown(String why) ->
              reply.setOutcome(Outcome.NOT_KNOWN).setSummary(why);
          case RescueCheck.Unreached(long id) ->
              reply
                  .setOutcome(Outcome.STILL_DETACHED)
                  .setId(id)
                  .setSummary(new Explanations(database).explain(id).getSummary());
          case RescueCheck.LeftBehind(long commit, long objects, long id) ->
              reply
                  .setOutcome(Outcome.STILL_DETACHED)
                  .setId(id)
                  .setWaiting(objects)
                  .setSummary(
                      "Object %d%s is still in the trash under commit %d, since that created it without a link, or a later commit has dropped it or something above it."
                          .formatted(
                              id,
                              objects == 1 ? "" : ", with %d more,".formatted(objects - 1),
                              commit));
        })
        .build();
  }
}
