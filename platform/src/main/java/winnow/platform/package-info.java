/**
 * The ports of {@code winnow.runtime} on real threads, sockets and files. Start at {@link
 * RealHost}.
 */
package winnow.platform;
