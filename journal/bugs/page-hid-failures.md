# The page hid failures, and said things that were not true

**Found by** an independent tester (a model), in a browser.

| how it showed | cause and fix | test |
| --- | --- | --- |
| A double click, or closing in mid-action, hid a refusal or "Still detached" | Close took the second click, and late answers were dropped. Close ignores that click, and a late outcome goes to the top of the page | `OutcomePageTest` |
| Resume did not name its pause, and said that reclaiming goes on despite holds | It names the pause and the holds | `ReclaimingPageTest` |
| Approve said "at once" with most of the window left | The ledger gave every waiting sweep a due time of 0. It gives what is left of the commit's window | `ReclaimingPageTest` |
| Without collectors, due times froze and an undone row stayed | The last preview was shown as it came. Its times count down, and what this page has undone is left out | `StaleListPageTest` |
| Explain advised a relink where bodies hold ids | It advises an undo, or the application | `StaleListPageTest` |
| An undo promised a restore past its window, or claimed another's work | The page guessed the plan. It shows the answer of `plan-undo`, and an undo that wrote nothing says so | `OutcomePageTest` |
| An emptied later page said that nothing waits; the filter and the buttons outlasted their token | The page turns back. Buttons show only for a token that gets a ticket | `StaleListPageTest` |

Locking the dialog during an action was the other option. It would keep an operator from pausing for up to a minute.

**Left.** Without collectors, a row that somebody else has undone stays, under the note that gives the list's age.
