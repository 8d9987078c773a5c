package winnow.model.message;

import winnow.model.codec.Tag;

/** An operator's change to the cluster. */
public sealed interface Order {
  /** Asks the ledger's leader to carry out an order. */
  record Give(Order order) implements Request<Answer> {}

  /** {@code refusal} is empty if the order is carried out. */
  record Answer(String refusal) {}

  @Tag(0)
  record Pause(String reason) implements Order {}

  @Tag(1)
  record Resume() implements Order {}

  /** Adds a hold, or gives the one with this name a new lifetime. */
  @Tag(2)
  record Hold(String name, long lifetimeMs) implements Order {}

  @Tag(3)
  record ReleaseHold(String name) implements Order {}

  @Tag(4)
  record SetGrace(long graceMs) implements Order {}

  @Tag(5)
  record SetSweepLimit(long objects) implements Order {}

  /** Lets one sweep go past the limit. */
  @Tag(6)
  record Approve(long sweep) implements Order {}

  /** Moves a node's partitions elsewhere, and forgets the node once it is empty and stopped. */
  @Tag(7)
  record Drain(String node) implements Order {}

  /** Builds the index afresh from the stores. */
  @Tag(8)
  record Rebuild() implements Order {}
}
