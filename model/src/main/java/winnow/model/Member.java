package winnow.model;

/**
 * A node, as it introduces itself.
 *
 * @param address where other nodes reach it, as {@code host:port}
 */
public record Member(String name, Role role, String address, String rack) {
  /** Whether this node has the name of one of another role. */
  public boolean usurps(Member other) {
    return name.equals(other.name) && role != other.role;
  }
}
