# Transactions that no node holds whole

## The problem

[Transactions in parts](transactions-in-parts.md) were joined at the prepare, and logged twice more. At 768 MiB a node, Plone could not delete 2,500 pages or rebuild a catalog of 3,030 items.
