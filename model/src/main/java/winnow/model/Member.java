package winnow.model;

/**
 * A node, as it introduces itself.
 *
 * @param address where other nodes reach it, as {@code host:port}
 */
public record Member(String name, Role role, String address, String rack) {}
