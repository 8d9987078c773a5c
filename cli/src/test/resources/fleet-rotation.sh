#!/usr/bin/env bash
# Follows docs/maintenance.md inside an empty network namespace, whose end also ends the nodes.
set -euo pipefail
winnow=$1

ip link set lo up
for machine in 1 2 3 4; do
  ip address add "192.0.2.$machine/32" dev lo
done
"$winnow" credentials --dir kept --gateways 192.0.2.4
cp -r kept first
url=https://192.0.2.4:7400

# Each node has its own copy of the files, and none has the authority's key.
declare -A pids machines=([ledger]=1 [store]=2 [collector]=3 [gateway]=4 [relay]=3)
restart() {
  local role=$1 from=$2 port=7001
  if [[ -v pids[$role] ]]; then
    kill "${pids[$role]}"
    wait "${pids[$role]}" || true
  fi
  mkdir -p "$role"
  cp "$from/secret.json" "$role"
  [[ $role != gateway ]] || cp "$from/gateway.pem" "$role"
  [[ $role != relay ]] || port=7003
  "$winnow" node --role "$role" --name "$role" --address "192.0.2.${machines[$role]}:$port" --dir "$role/data" \
    --secret "$role/secret.json" --ledgers 192.0.2.1:7001 --cores 1 --memory-mib 512 \
    --partitions 2 --stores 1 --collectors 1 "${@:3}" &
  pids[$role]=$!
}

status() {
  local token
  token=$(sed -n 's/.*"monitoringToken" : "\(.*\)".*/\1/p' "$1/secret.json")
  curl --silent --noproxy '*' --max-time 30 --header "Authorization: Bearer $token" --cacert "$2" "$url/v1/status"
}

await() {
  local end=$((SECONDS + 300))
  until [[ $("${@:2}" 2>&1) == *"$1"* ]]; do
    ((SECONDS < end)) || { echo "never saw $1" && exit 1; }
    sleep 0.5
  done
}

rotate() {
  "$winnow" rotate --dir kept --url "$url" --timeout "$1"
}

restart_all() {
  for role in collector store ledger gateway; do
    restart "$role" kept
  done
}

restart_all
rotate 5m
await '4 of the nodes are down, or do not run on' rotate 3s
restart_all
await '"healthy":true' status first first/ca.pem
rotate 5m
restart_all
await '"healthy":true' status first kept/ca.pem
cp -r kept overlooked
cp first/gateway.pem overlooked
restart gateway overlooked
await '"old_certificate"' status kept kept/ca.pem
await 'beside it: gateway.' rotate 3s
restart gateway kept
rotate 5m
restart_all
rotate 5m
await UNAUTHENTICATED status first kept/ca.pem
status kept first/ca.pem || echo "no answer with the old authority"

restart relay first
await 'missed a rotation' cat relay/data/logs/node.log
restart relay kept
await '"name":"relay"' status kept kept/ca.pem
echo "the node that missed it is back"

openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=own -addext subjectAltName=IP:192.0.2.4 -keyout own.key -out own.pem 2>/dev/null
restart gateway kept --certificate own.pem --certificate-key own.key
await '"healthy":true' status kept own.pem
echo "the gateway shows the operator's certificate"
