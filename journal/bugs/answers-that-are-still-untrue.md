# Some answers about a request were untrue or vague

Each now has its own file:

- [An abort gave 0 for a transaction that was stored](abort-denied-a-resolved-commit.md)
- [A write of a reclaimed object was forgotten](write-of-a-reclaimed-object-was-forgotten.md)
- [A part that came after the prepare was acknowledged](new-part-after-the-prepare.md)
- [A dated transaction in parts was forgotten after seconds](lapsed-parts-were-called-forgotten.md)
