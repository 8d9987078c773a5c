# Maintenance took steps that it should not have

**Found by** an independent tester (a model), on real nodes and by reading.

| how it showed | cause and fix | test |
| --- | --- | --- |
| `rotate` dropped the old authority while a gateway showed a certificate from it | Nodes reported only their secret. Such a gateway reports `old_certificate`, and counts as behind | `FleetRotationTest` |
| A `rotate` that was killed at its very end began a new rotation when run again | It ended the rotation, and then said so. It says so first | `RepeatedMaintenanceTest` |
| `upgrade` started a drained store | It started every stopped node. It asks the status whether a store or collector still belongs to the cluster | `RepeatedMaintenanceTest` |

A gateway could instead refuse to start with the old certificate. That would cost a gateway while the certificate still works.

**Cost.** `upgrade` and `rotate` also leave alone a store that was dead for so long that it left the status. `up` starts it.
