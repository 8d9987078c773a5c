/**
 * The {@code winnow} command, a class for each subcommand; {@link Main} lists them. Those in {@code
 * operator} need only a gateway and a token.
 */
package winnow.cli;
