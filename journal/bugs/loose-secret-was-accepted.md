# A secret that others could read or write was accepted

**Found by** an independent tester (a model). `up` started in silence on a `secret.json` of mode 644, and on one that an ACL let the user `nobody` write.

**Cause.** `TrustedPaths` looked only at the mode's bits for writing. An ACL's mask shows as the group's bits, which were excused whenever the group had the owner's name.

**Fix.** `Strangers` works out other users' rights from the mode and the ACL, for every path that is checked. `secret.json`, `authority.json`, `cluster.json` and private keys must also be unreadable to them.

| option | verdict |
| --- | --- |
| Demand mode 600, as ssh does | It would refuse a secret that root hands to the service's own group or by an ACL, and one in a folder that nobody else can enter |
| Close the file, and go on | It may have been read already, and the operator would never know |

**Not covered.** The inputs of `import`, `restore` and `salvage` are still taken from anywhere. They are often another machine's files, with that machine's owners.

**Tests.** `ForeignFilesTest.aSecretThatOthersCanReachAndReadIsRefused` and `anAccessListCounts`.
