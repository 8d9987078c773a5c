/**
 * A gateway's public port. {@link ApiServer} assembles it. Every call, in gRPC or JSON, goes
 * through {@link CallService} to {@link ReadingCalls}, {@link TransactionCalls} and their like,
 * which translate it for the database. {@link Pipes} is a cheaper way in for small reads and
 * commits.
 */
package winnow.server.api;

import winnow.server.api.calls.ReadingCalls;
import winnow.server.api.calls.TransactionCalls;
