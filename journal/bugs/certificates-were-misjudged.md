# Valid certificates were refused, and useless ones were issued

**Found by** an independent tester (a model), who read the code. Each then failed a test in `CredentialsFolderTest`.

| what happened | cause | fix |
| --- | --- | --- |
| A valid RSASSA-PSS key stopped the gateway | The trial signature that pairs a key with its certificate needs parameters for that algorithm | It takes the key's own, or else SHA-256 |
| A public name under the certificate's wildcard was refused | Names were compared as text | A wildcard covers one label |
| A name such as `db_1.example.com` was certified, and no Java client could verify it | Our pattern was wider than the JDK's | New names must pass `SNIHostName` |

Names that a certificate already has are not checked again. Otherwise a cluster with only Python clients and such a name could no longer start or rotate.
