# A walk on slow machines kept losing its cache

- **Found by** reading the counters of [a run on 64 machines](../walk-to-verdict.md), and then the code.
- **How it showed.** A walk of 50 million objects read 3 million blocks of rows, where the index had 780,000. That this fault explains all of it was not shown.
- **Cause.** A copy gave back its borrowed cache 2 s after the last request had begun. By those machines' rates, one request took about 5 s.
- **Fix.** It keeps the memory while a request runs, and for 8 s afterwards.
- **Tests.** `SearchCacheTest`.
