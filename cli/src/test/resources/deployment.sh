#!/usr/bin/env bash
# Runs the unit's and the Dockerfile's own commands on a JRE, with their paths moved into this folder.
set -euo pipefail

ip link set lo up
ip address add 192.0.2.1/32 dev lo

unit/opt/winnow/winnow credentials --dir credentials --gateways 192.0.2.1
settings() {
  mkdir -p "$(dirname "$1")"
  printf '%s\n' "ledgers = 192.0.2.1:7001" "secret = $PWD/credentials/secret.json" "cores = 1" "memory-mib = 768" "${@:2}" >"$1"
}
settings unit/etc/winnow/ledger.conf "address = 192.0.2.1:7001" "partitions = 2" "stores = 1" "collectors = 1"
settings unit/etc/winnow/collector.conf "address = 192.0.2.1:7003"
settings unit/etc/winnow/gateway.conf "address = 192.0.2.1:7004"
settings image/etc/winnow/node.conf "address = 192.0.2.1:7005" "role = store"

nodes=()
start() {
  env --ignore-environment --chdir=/ PATH=/usr/bin:/bin JAVA_HOME="$PWD/jre" "$@" &
  nodes+=($!)
}
moved_to() {
  sed -E "s#(^| )/#\1$PWD/$1/#g"
}

release=unit/opt/winnow
for role in ledger collector gateway; do
  read -ra words < <(sed -n "s/%i/$role/g; s/^ExecStart=//p" "$release/deploy/winnow@.service" | moved_to unit)
  start "${words[@]}"
done

sed -n 's/^COPY //p' "$release/deploy/Dockerfile" | moved_to image | while read -ra words; do
  mkdir -p "${words[-1]%/*}"
  (cd "$release" && cp -r "${words[@]}")
done
read -ra words < <(sed -nE 's/^(ENTRYPOINT|CMD) //p' "$release/deploy/Dockerfile" | tr -d '[],' | xargs | moved_to image)
start "${words[@]}"

token=$(sed -n 's/.*"token" : "\(.*\)".*/\1/p' credentials/secret.json)
until curl --silent --noproxy '*' --max-time 10 --header "Authorization: Bearer $token" \
  --cacert credentials/ca.pem https://192.0.2.1:7400/v1/status | grep -o '"healthy":true'; do
  for node in "${nodes[@]}"; do kill -0 "$node"; done
  ((SECONDS < 300))
  sleep 0.5
done

# A supervisor signals the process that it started, so that must have become the node.
for node in "${nodes[@]}"; do
  program=$(readlink "/proc/$node/exe")
  kill "$node"
  wait "$node" || echo "${program#"$PWD"/} ended with $?"
done
