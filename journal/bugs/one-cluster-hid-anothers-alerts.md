# One cluster hid another's alerts, and the page showed old figures as new

- **Found by** an independent tester (a model). With a restored copy beside it, a cluster that was down raised no `WinnowUnreachable`. During an outage the page still said "now" beside the last rates, and a tab opened while a node was down left its disk out of "all nodes".
- **Cause.** The rules took `max` and `min` over every series, and `absent` is false while any cluster answers. The page drew its charts only when a status came.
- **Fix.** Every rule groups by `job` and `cluster`. A cluster with no series is known by its last hour, or by its `up` series. The page draws again when a status is missing, and counts the silent nodes.
- **Options.** `without (instance)` needs no convention, but with labels such as `pod` each gateway would page by itself. A label from the gateway would be missing just when all of them are down.
- **Tests.** The last two in `monitoring/alerts.test.yml`, and `WebPageTest`.
