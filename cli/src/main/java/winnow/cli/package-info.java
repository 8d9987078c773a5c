/**
 * The {@code winnow} command, a class for each subcommand; {@link Main} lists them. Those in {@code
 * operator} need only a gateway and a token.
 *
 * <p>To add a command, copy {@code ForgetBackupsCommand} and list the new class in {@code Main}.
 * One that changes the cluster's state also needs an order. Search for {@code ForgetBackups} to see
 * each step:
 *
 * <ol>
 *   <li>Add the call to the service {@code Operator} in winnow.proto, with a {@code ticket} in its
 *       request. Add a method to the Java client's {@code Operator}, and to Python's.
 *   <li>In {@code model}, add a record to {@code Order}, and one to {@code LedgerRecord} for the
 *       log. Give each an unused {@code Tag}, and follow docs/reference/formats.md.
 *   <li>Turn the call into the order in {@code OperatorCalls}, and the order into the record in
 *       {@code Orders}.
 *   <li>Apply the record in {@code LedgerState}.
 * </ol>
 */
package winnow.cli;
