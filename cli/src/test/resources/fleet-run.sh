#!/usr/bin/env bash
# A small tools/fleet-run inside an empty network namespace, whose end also ends the nodes.
set -euo pipefail

winnow/winnow credentials --dir run
cat >run/plan <<END
ledger  192.0.2.1
ledger  192.0.2.2
ledger  192.0.2.3
relay   192.0.2.4
gateway 192.0.2.5
storage 192.0.2.6
storage 192.0.2.7
storage 192.0.2.8 2
client  192.0.2.9
END
printf 'cores = 2\nmemory-mib = 1024\n' >run/node.conf
export NODE_CONFIG=run/node.conf GRACE_SECONDS=3 PARTITIONS=4
run=(fleet --size 50000 --objects 20000 --rate 100 --connections 10 --warm-up 1s --duration 8s --patience 5s
  --kill "leader,coordinator,store" --kill-every 3s)

ip link set lo up
for machine in {1..8}; do
  ip address add "192.0.2.$machine/32" dev lo
  winnow/tools/fleet-run run/plan "192.0.2.$machine" "run/$machine" "${run[@]}" &
done
winnow/tools/fleet-run run/plan 192.0.2.9 run/client "${run[@]}"
