package winnow.model.message;

import java.util.List;
import winnow.model.codec.Since;
import winnow.model.codec.Tag;

/** What gateways ask a store. It answers once it has applied the log through {@code need}. */
public final class StoreCalls {
  private static final int BRIEF_IDS = 64;

  private StoreCalls() {}

  /** Whether an id names an object. */
  public enum State {
    ABSENT,
    PRESENT,
    RECLAIMED
  }

  /**
   * An object at one snapshot. Unless it is present, all but its id and state is zero or empty.
   *
   * @param originalVersion for an imported version, the TID that wrote it in another database.
   *     Otherwise 0
   */
  public record Stored(
      long id,
      State state,
      long version,
      long[] refs,
      byte[] body,
      @Since(5) long originalVersion) {
    public Stored(long id, State state, long version, long[] refs, byte[] body) {
      this(id, state, version, refs, body, 0);
    }

    public Stored withBody(byte[] other) {
      return new Stored(id, state, version, refs, other, originalVersion);
    }

    public static Stored missing(long id, State state) {
      return new Stored(id, state, 0, new long[0], new byte[0]);
    }
  }

  /**
   * Reads the snapshot {@code at}. The objects did not change between {@code need} and it.
   *
   * @param whole false leaves out references and bodies
   */
  @RequestId(value = 0xabc1881ada3a4d3bL, cost = Cost.READ)
  public record Read(int partition, long need, long at, long[] ids, long maxBytes, boolean whole)
      implements Request<ReadResult> {
    public Read(int partition, long need, long at, long[] ids, long maxBytes) {
      this(partition, need, at, ids, maxBytes, true);
    }

    @Override
    public boolean brief() {
      return ids.length <= BRIEF_IDS;
    }

    @Override
    public boolean needsSameTerm() {
      return true;
    }
  }

  /**
   * Reads as many of the objects as fit in its {@code maxBytes}. It leaves out any that is not
   * present or has more than {@code largest} bytes.
   */
  @RequestId(value = 0xe9462de3d507d7c5L, cost = Cost.READ)
  public record ReadWhatFits(Read read, long largest) implements Request<ReadResult> {
    @Override
    public int partition() {
      return read.partition();
    }

    @Override
    public boolean brief() {
      return read.brief();
    }

    @Override
    public boolean needsSameTerm() {
      return true;
    }
  }

  /** Reads whatever the copy has by now, and asks how far it has come. */
  @RequestId(value = 0xfa4787e5f223b2fbL, cost = Cost.READ)
  public record ReadNewest(Read read) implements Request<NewestRead> {
    @Override
    public int partition() {
      return read.partition();
    }

    @Override
    public boolean brief() {
      return read.brief();
    }

    @Override
    public boolean needsSameTerm() {
      return true;
    }
  }

  /** The result has every change through {@code position}, and perhaps later ones. */
  public record NewestRead(long position, ReadResult result) {}

  /** The answer to a {@link Read}. */
  public sealed interface ReadResult {}

  /** In the order asked. */
  @Tag(0)
  public record Found(List<Stored> objects) implements ReadResult {}

  @Tag(1)
  public record TooOld(long oldestSnapshot) implements ReadResult {}

  /** The bodies, with 8 bytes for each reference, exceed {@code maxBytes}. */
  @Tag(2)
  public record TooLarge() implements ReadResult {}

  /** One of the bodies is damaged in every copy, so it is no use to ask another. */
  @Tag(3)
  public record Lost(String problem) implements ReadResult {}

  /**
   * Asks for the newest state of objects, to validate commits. Only {@code withRefs} get
   * references, and only if they have the {@code versions} that the commit expects.
   */
  @RequestId(value = 0x0e2e69453e7b650bL, cost = Cost.READ)
  public record Inspect(
      int partition, long need, long[] withRefs, long[] versions, long[] withoutRefs, long maxRefs)
      implements Request<Inspected> {
    @Override
    public boolean brief() {
      return withRefs.length + withoutRefs.length <= BRIEF_IDS;
    }
  }

  /**
   * The heads in the order asked, {@code withRefs} first, all as of {@code position}. There are
   * none if their references are more than {@code maxRefs}.
   */
  public record Inspected(long position, List<Head> heads) {}

  /** An object's newest version, without its body. */
  public record Head(State state, long version, int size, long[] refs) {}

  /**
   * Asks what these edits would do to the newest versions of their objects.
   *
   * @param maxBytes of bodies
   */
  @RequestId(value = 0xd09fdefea30a398cL, cost = Cost.READ)
  public record TryEdits(int partition, long need, List<Api.Edit> edits, long maxBytes)
      implements Request<Tried> {
    @Override
    public boolean brief() {
      return edits.stream().mapToLong(it -> 1L + it.add().length + it.drop().length).sum()
          <= BRIEF_IDS;
    }
  }

  /**
   * In the order asked, all as of {@code position}. There are none if the bodies exceed {@code
   * maxBytes}, or the lists {@link Api#MAX_REPLACED_REFS}.
   */
  public record Tried(long position, List<Effect> effects) {}

  /**
   * What an edit does to one version. Unless that is present, the rest is zero or empty.
   *
   * @param added those of the edit's ids that the list would gain, in order
   * @param dropped those that it would lose
   * @param widthBefore the number of references in the list
   */
  public record Effect(
      State state,
      long version,
      long[] added,
      long[] dropped,
      int widthBefore,
      int widthAfter,
      byte[] body) {
    public static Effect missing(State state) {
      return new Effect(state, 0, new long[0], new long[0], 0, 0, new byte[0]);
    }

    public Effect withBody(byte[] bytes) {
      return new Effect(state, version, added, dropped, widthBefore, widthAfter, bytes);
    }
  }

  /** Asks for one version's body, for a copy whose own is damaged. */
  @RequestId(value = 0xe287cbc8fbc063c7L, cost = Cost.REPAIR)
  public record FetchBody(int partition, long id, long version) implements Request<Fetched> {}

  /** The body as that copy has it, unchecked. {@code freed} says that it has let the version go. */
  public record Fetched(boolean freed, byte[] body) {}

  /** Lists the readable versions below {@code before}, as the snapshot {@code at} knows them. */
  @RequestId(value = 0x67412c8d662cb240L, cost = Cost.QUERY)
  public record ListVersions(int partition, long need, long at, long id, long before, int limit)
      implements Request<Versions> {
    @Override
    public boolean needsSameTerm() {
      return true;
    }
  }

  /** Newest first. It means nothing if the snapshot asked for is below {@code oldestSnapshot}. */
  public record Versions(State state, long oldestSnapshot, List<Version> versions) {}

  /** {@code replacedAt} is 0 for the newest. */
  public record Version(long tid, long replacedAt, int size) {}
}
