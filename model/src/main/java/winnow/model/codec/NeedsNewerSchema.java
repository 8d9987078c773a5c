package winnow.model.codec;

/** A value uses something that is marked {@link Since} a later schema than is being written. */
public final class NeedsNewerSchema extends RuntimeException {
  NeedsNewerSchema(String what, int since, int written) {
    super(
        "%s needs cluster version %d, and version %d is being written"
            .formatted(what, since, written));
  }
}
