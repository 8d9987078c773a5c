# An IPv6 node's default name is refused as `--name`

- **Found by** an independent tester (a model).
- **How it shows.** A node at `[::1]:7001` is named `store-[::1]:7001`. That name cannot be given as `--name`, which the node needs to keep it at another address.
- **Cause.** `NodeSettings` allows no brackets in a given name, and does not check the default.
- **Fix.** A name may have brackets.
- **Test.** `NodeSettingsTest.theDefaultNameOfAnIpv6NodeCanBeGivenAsItsName`.
