package winnow.cli;

import picocli.CommandLine.Option;
import winnow.model.IdSet;
import winnow.transfer.TransferFailure;

/** How commands that move a whole database treat what it had lost. */
final class Losses {
  static final String MISSING = "These ids were missing, and become objects whose body is lost:";

  @Option(
      names = "--missing-as-lost",
      description = "Takes an id that is referred to and missing as an object whose body is lost.")
  boolean missingAsLost;

  /** For the end of a command that has done all its work. */
  static void failIfAny(IdSet lost, String advice) {
    if (!lost.isEmpty()) {
      throw new TransferFailure(
          "all else is whole, but these objects' bodies were damaged in every copy, and stay lost until they are written again: %s. %s"
              .formatted(TransferFailure.some(lost), advice));
    }
  }
}
