package winnow.model.log;

/** Hashes that recognise a retry: 128 bits of the request id and 64 of the content. */
public record RequestKey(long high, long low, long content) {
  /** The same for every content that is sent under this request id. */
  public RequestKey withoutContent() {
    return new RequestKey(high, low, 0);
  }

  /** The key under which a refusal is remembered. The same id with other content has another. */
  public RequestKey ofRefusal() {
    return new RequestKey(~high, low ^ content, content);
  }
}
