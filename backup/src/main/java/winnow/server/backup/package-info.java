/**
 * How users' programs import objects. The manual named these classes in 0.2.0, so they keep their
 * names and leave the work to {@link winnow.backup}.
 */
package winnow.server.backup;
