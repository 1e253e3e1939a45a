#!/bin/bash
# Runs named scenarios, each on a new local cluster of BINARY. They expect 32 cores.
# Usage: scenarios.sh BINARY STATEMENTS_BINARY SCENARIO...
set -u
binary=$1 statements=$2
shift 2

# Arguments: store count, gateway count, row count, range count.
start_cluster() {
  "$binary" cluster start --dir "$directory" --stores "$1" --gateways "$2" --workers 1 >/dev/null
  "$binary" workload init --dir "$directory" --rows "$3" --ranges "$4" >/dev/null 2>&1
  row_count=$3
}
run_sql() { "$binary" sql --dir "$directory" -e "$1" >/dev/null; }
create_index() { run_sql 'CREATE INDEX by_customer ON shop.orders (customer_id, created_at)'; }
send_load() { "$statements" -dir "$directory" -rows "$row_count" "$@"; }
# Arguments: prefix of node names, CPU list.
pin_nodes() { for file in "$directory"/run/$1*.pid; do taskset -apc "$2" "$(cat "$file")" >/dev/null; done; }
count_cpu_ticks() { for file in "$directory"/run/$1*.pid; do cat "/proc/$(cat "$file")/stat"; done | awk '{sum += $14 + $15} END {print sum}'; }

run_latency() {
  start_cluster 6 2 5000000 1000
  create_index
  "$binary" workload run --dir "$directory" --rate 7000 --duration 3s >/dev/null 2>&1
  local gateway=$(count_cpu_ticks gateway) store=$(count_cpu_ticks store) meta=$(count_cpu_ticks meta)
  "$binary" workload run --dir "$directory" --rate 7000 --duration 10s 2>&1 | grep total | tr -s ' '
  echo "cpu_us gateway=$((($(count_cpu_ticks gateway) - gateway) / 7)) store=$((($(count_cpu_ticks store) - store) / 7)) meta=$((($(count_cpu_ticks meta) - meta) / 7))"
}

run_locking() {
  start_cluster 6 2 5000000 1000
  create_index
  send_load -kind locking -rates 500 -phase 20s -window 20s
}

run_children() {
  start_cluster 3 1 1000000 16
  for _ in 1 2 3; do
    for constraint in '' ', FOREIGN KEY (order_id) REFERENCES orders (id)'; do
      run_sql 'DROP TABLE IF EXISTS shop.order_items'
      run_sql "CREATE TABLE shop.order_items (id BIGINT PRIMARY KEY, order_id BIGINT, KEY (order_id)$constraint)"
      for arguments in 'child-insert -connections 1' 'child-insert -connections 64' 'child-insert -connections 64 -rows 1' 'child-batch -connections 4'; do
        echo "foreign_key=${constraint:+yes} $arguments: $(send_load -phase 3s -window 3s -kind $arguments | head -1)"
      done
    done
  done
}

run_append() {
  GOMAXPROCS=4 start_cluster 3 8 100000 1
  for index in 1 2 3; do pin_nodes "store-$index" "$((index * 4))-$((index * 4 + 3))"; done
  pin_nodes gateway 16-31
  send_load -kind insert -connections 1000 -phase 4s -window 4s
  create_index
  row_count=1
  send_load -kind update -connections 400 -phase 3s -window 3s
}

run_saturation() {
  start_cluster 6 2 1000000 100
  create_index
  send_load -kind update -connections 256 -phase 3s -window 3s
  send_load -kind insert -connections 256 -phase 3s -window 3s
  row_count=1
  send_load -kind update -connections 400 -phase 2s -window 2s
  send_load -kind update -connections 4 -phase 2s -window 2s
}

run_timeouts() {
  GOMAXPROCS=2 start_cluster 3 4 1000000 100
  create_index
  pin_nodes '' 0-1
  send_load -connections 500 -phase 3s -window 3s
  send_load -rates 15000,15000,15000,15000,1000,1000 -connections 4000 -timeout 1s -phase 3s -window 3s
}

# The nodes get NODE_CORES, and the client the cores of this script. The last phase measures the capacity with all connections in use.
run_overload() {
  GOMAXPROCS=2 start_cluster 3 4 1000000 100
  create_index
  pin_nodes '' "${NODE_CORES:-0-3}"
  local capacity=$(send_load -connections 500 -phase 8s -window 4s | tee /dev/stderr | sed -nE '$s/.*goodput=([0-9]+).*/\1/p')
  local low=$((capacity / 2)) high=$((3 * capacity))
  send_load -rates $low,$high,$high,$high,$low,0 -closed-loop-count 500 -connections "${CONNECTIONS:-16000}" -timeout 1s -phase 5s -window 1s
}

run_burst() {
  GOMAXPROCS=2 start_cluster 3 16 1000000 100
  create_index
  pin_nodes store 2
  send_load -connections 500 -phase 3s -window 3s
  send_load -rates 30000,30000,30000,2000,2000 -connections 16000 -phase 4s -window 4s
}

run_large() {
  start_cluster 6 2 2000000 100
  create_index
  send_load -kind index-fetch -connections 16 -phase 3s -window 3s
  send_load -kind batch-insert -connections 16 -phase 3s -window 3s
  (TIMEFORMAT=update_seconds=%R && time run_sql 'UPDATE shop.orders SET status = status + 1 WHERE id <= 2000000') &
  send_load -kind read -rates 200 -connections 2000 -phase 45s -window 45s
  wait
}

for scenario; do
  directory=$(mktemp -d)/cluster
  echo "$scenario"
  "run_$scenario"
  "$binary" cluster stop --dir "$directory" >/dev/null
  rm -rf "$(dirname "$directory")"
done
