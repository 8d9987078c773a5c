# One codec, derived from records

**Problem.** Log records, saved state and several dozen internal messages need a binary form. Most of their bytes are id
lists and id sets, and the deciding code wants sealed interfaces with exhaustive switches.

**Options**, compared by reasoning:

- *Protobuf*, as for the public API. It evolves field by field, but every message would exist twice, as a generated class
  and as the record that the code switches on, with a mapping between them.
- *A general Java serialiser.* No mapping, but the disk format would depend on class names or registration order, and on
  the library's version.
- *A codec derived from record declarations*, with explicit tags for sealed types. About 200 lines, written once.

**Choice.** The derived codec. Id lists are delta varints. Id sets are runs, which trials before the build measured at
0.10 bytes an id against 0.34 for Roaring's own form. A run may not leave its block and no count is believed beyond the
bytes left, so a few hostile bytes cannot allocate much; `BatchTest` fuzzes that.

**The price.** A record has no optional fields. Changing a stored record changes the format, so each stored thing starts
with a format number, and changing a message changes the protocol version in the handshake.

**Records now gain fields.** The fixes after 0.1.0 needed new fields in a dozen stored records. Three ways were weighed, by
reasoning: a tag for each field as in protobuf, which costs a byte a field on every write of every commit; a count of fields before
each record, which costs a byte a record and makes 0.1.0's bytes a second encoding to keep; and one schema version at the start of each
stored thing, with `@Since` on newer fields. The last was built. It adds no byte, 0.1.0's data is simply version 1, and an encoder that is
given an older version can later serve rolling upgrades. Its price is that old code cannot skip a field that it does not know.

**Method handles did not pay.** Reflection was 45% of a profile of the leader's loop, so `RecordCodec` was rewritten to compose
one method handle for each record. Encoding and decoding a commit of three writes went from about 2.2 to 1.7 µs, of some 1,000
that a commit costs in all, and deriving the log's codecs at start from 124 to 340 ms. Much of what the profile charged to the
codec was the heap growing under it ([jvm-settings.md](jvm-settings.md)). The rewrite was dropped.

**A generated class for each record did.** A later profile charged 83 of a transaction's 1,220 µs to the codec, and 149 at 1,500 a second, since a commit is encoded or decoded about ten times on its way.
`RecordCompiler` now writes each record's codec with the JDK's class-file API. Only a plain `long` has code of its own there. Every other component calls a codec that is a constant of the class, so each format is still written once, in `Codecs`.
The wrappers for lists and `@Since` are records, since the JIT folds a constant record's fields.

| a commit of three writes of 200 bytes, encoded and decoded; thread CPU on a busy machine | reflection | generated |
| --- | --- | --- |
| best of six rounds, in two JVMs each | 1.36 and 2.56 µs | 0.73 and 0.75 µs |
| with the quick compiler only, as in a crowded local cluster | 6.9 µs | 1.8 µs |
| the first batch, which derives all of the log's codecs | 145 to 175 ms | 231 to 271 ms |

The bytes had the same hash. An annotation processor would save those 90 ms at the start, but needs a module and a build step, and would not cover the records of tests. It was not built.
