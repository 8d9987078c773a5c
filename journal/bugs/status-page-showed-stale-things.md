# The status page showed things that were false or stale

- **Found by** an independent tester (a model), in Chromium.
- **How it showed.** Nine faults, listed below.
- **Cause.** The page kept no account of which token, moment or node an answer belonged to.
- **Fix.** As listed.
- **Test.** `WebPageTest`, in Chromium against a real cluster. Late, lost and altered replies are made by wrapping the page's `fetch`.

| fault | now |
| --- | --- |
| A token of spaces locked the tab on an empty, green page | It is refused like any wrong token |
| A late 401 for a wrong token threw the right one away | An answer counts only for the token that asked |
| The charts drew a line through an outage, and left out the erasure lag | Statuses over 3 s apart leave a gap. The lag chart has erasure |
| Disk use fell by a down store after an election | Each node counts with what it last reported to this tab |
| The colour followed the blockers | It follows the verdict |
| A frozen gateway stayed green for 9 s | The figures are called old after 3 s. The test checks the message, not the time |
| A reclaimed object stayed "about 1 s ago", and answers and charts outlived their token | Every answer is asked for again, and a sign-in forgets all |
| Each poll lost the selection | Only what has changed is replaced, and the `relink` command is apart from the ages |
| Errors were the browser's own words | One sentence says that the gateway cannot be reached |
