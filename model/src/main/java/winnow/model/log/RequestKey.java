package winnow.model.log;

/** Hashes that recognise a retry: 128 bits of the request id and 64 of the content. */
public record RequestKey(long high, long low, long content) {
  public static final long IN_DOUBT = -1;

  /** The same for every content that is sent under this request id. */
  public RequestKey withoutContent() {
    return withContent(0);
  }

  public RequestKey withContent(long other) {
    return new RequestKey(high, low, other);
  }

  /** The key of an abort that bars this request id without knowing whether it has committed. */
  public RequestKey inDoubt() {
    return withContent(IN_DOUBT);
  }

  /** The key under which a refusal is remembered. The same id with other content has another. */
  public RequestKey ofRefusal() {
    return new RequestKey(~high, low ^ content, content);
  }

  /** The key under which it is remembered that a committed request id had this part. */
  public RequestKey ofPart() {
    return new RequestKey(high + 1, low ^ content, content);
  }
}
