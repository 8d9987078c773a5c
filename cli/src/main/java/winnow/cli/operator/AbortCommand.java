package winnow.cli.operator;

import java.util.OptionalLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import winnow.client.WinnowClient;
import winnow.v1.AbortReply;

@Command(
    name = "abort",
    description = "Ends a prepared transaction before its lease does, and frees its locks.")
public final class AbortCommand extends ClusterCommand {
  @Parameters(paramLabel = "REQUEST_ID", description = "As 'status' shows it.")
  String requestId = "";

  @Override
  int run(WinnowClient client, Screen screen) {
    OptionalLong tid = client.abort(requestId);
    screen.result(
        AbortReply.newBuilder().setTid(tid.orElse(0)).build(),
        () ->
            screen.line(
                tid.isPresent()
                    ? "Too late: it committed at TID " + tid.getAsLong() + "."
                    : "Nothing is prepared under this request id now, and nothing can commit under it."));
    return tid.isPresent() ? 1 : 0;
  }
}
