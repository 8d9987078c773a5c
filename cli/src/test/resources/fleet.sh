#!/usr/bin/env bash
# Follows docs/deployment.md inside an empty network namespace, whose end also ends the nodes.
set -euo pipefail

ip link set lo up
for machine in 1 2 3 4 5; do
  ip address add "192.0.2.$machine/32" dev lo
done

winnow/winnow credentials --dir kept --gateways 192.0.2.5
mkdir fleet
cp kept/{secret.json,gateway.pem,ca.pem} fleet
cat >fleet/node.conf <<END
ledgers = 192.0.2.1:7001, 192.0.2.2:7001, 192.0.2.3:7001
secret = fleet/secret.json
cores = 1
memory-mib = 1024
END

node() {
  winnow/winnow node --config fleet/node.conf --role "$1" --address "$2" --dir "fleet/$1-$2" "${@:3}" &
}

for machine in 1 2 3; do
  node ledger "192.0.2.$machine:7001" --partitions 2 --stores 1 --collectors 1
done
node store 192.0.2.4:7001
node collector 192.0.2.4:7003
node gateway 192.0.2.5:7001

token=$(sed -n 's/.*"token" : "\(.*\)".*/\1/p' fleet/secret.json)
ask() {
  curl --silent --noproxy '*' --max-time 10 --header "Authorization: Bearer $token" "$@"
}

until ask --cacert fleet/ca.pem https://192.0.2.5:7400/v1/status | grep -o '"healthy":true'; do
  ((SECONDS < 180))
  sleep 0.5
done
ask --cacert fleet/ca.pem https://192.0.2.5:7400/v1/ids --data '{"count": 1}'
ask http://192.0.2.5:7400/v1/status || echo "no answer without TLS"
ask https://192.0.2.5:7400/v1/status || echo "no answer without the authority"
