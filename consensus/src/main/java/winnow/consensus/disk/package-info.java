/** What a ledger member does about a disk that errs or is slow. */
package winnow.consensus.disk;
