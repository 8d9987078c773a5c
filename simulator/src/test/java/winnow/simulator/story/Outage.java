package winnow.simulator.story;

import java.util.OptionalLong;
import java.util.function.Predicate;
import winnow.world.Wires.Message;

/** Matches the messages of one kind for {@link #MS}, from the first that it is shown. */
public final class Outage implements Predicate<Message> {
  /** Longer than a call waits for the ledger, or for a worker three times over. */
  public static final long MS = 8_000;

  private final Story story;
  private final Predicate<Message> kind;
  private OptionalLong beganMs = OptionalLong.empty();

  public Outage(Story story, Predicate<Message> kind) {
    this.story = story;
    this.kind = kind;
  }

  public boolean hasBegun() {
    return beganMs.isPresent();
  }

  @Override
  public boolean test(Message message) {
    if (!kind.test(message)) {
      return false;
    }
    beganMs = OptionalLong.of(beganMs.orElse(story.world.millis()));
    return story.world.millis() < beganMs.getAsLong() + MS;
  }
}
