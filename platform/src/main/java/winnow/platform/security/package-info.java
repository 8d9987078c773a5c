/** A cluster's {@link Secret}, and the certificates that its nodes make from it. */
package winnow.platform.security;
