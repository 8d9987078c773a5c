# A pause kept the versions of moves that were judged late

A pause keeps what a detach replaced, and nothing for a move. A store asked the ledger about each version once, when its window ended. If the judge had not reached that commit, the answer was "keep", and it stood until the pause ended.

The answer now says how far the judge is. A store that was told to keep an unjudged commit's versions asks for that position every 10 s, and reviews only the stretch that was judged meanwhile.

Reviewing the whole queue at each verdict would have every copy make the ledger read its whole history. Putting the judge's position into the tick would change every tick for a rare case.

`UndoStoriesTest` lets a late judge reach two moves, one after the other.
