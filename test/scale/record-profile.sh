#!/usr/bin/env bash
# Records the CPU profile with which `make build` optimizes: all nodes of a local cluster, under traffic and index builds.
# Usage: record-profile.sh BINARY > cmd/rangefill/cpu.pprof. Build BINARY with -trimpath. It requires curl and jq.
set -euo pipefail
duration_seconds=30
directory=$(mktemp -d)
# The profile contains the binary's path.
binary=$directory/rangefill
cp "$1" "$binary"
export RANGEFILL_DIR=$directory/cluster
trap '"$binary" cluster stop > /dev/null; rm -r "$directory"' EXIT

run_sql() { "$binary" sql -e "$1" > /dev/null; }

"$binary" cluster start --stores 6 --workers 2 --gateways 2 > /dev/null
"$binary" workload init --rows 10000000 --ranges 1000 > /dev/null
"$binary" workload run --rate 4000 --duration ${duration_seconds}s > /dev/null &
for address in $(jq -r '.nodes[].http_address' "$RANGEFILL_DIR/cluster.json"); do
  # The nodes' certificate names no host.
  curl --silent --fail --insecure --cert "$RANGEFILL_DIR/certs/node.crt" --key "$RANGEFILL_DIR/certs/node.key" \
    --output "$directory/$address.pprof" "https://$address/debug/pprof/profile?seconds=$duration_seconds" &
done
for _ in 1 2 3; do
  run_sql 'CREATE INDEX by_customer ON shop.orders (customer_id, created_at); DROP INDEX by_customer ON shop.orders'
done
run_sql 'CREATE INDEX by_customer ON shop.orders (customer_id, created_at)'
wait
go tool pprof -proto "$directory"/*.pprof
