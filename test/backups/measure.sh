#!/usr/bin/env bash
# Times a backup and a restore of shop.orders with its index, on a new local cluster.
# Usage: measure.sh BINARY ROWS backup|dump|guard
#   dump uses mariadb-dump and the mariadb client; guard repeats backups under $RATE operations per second.
set -euo pipefail
binary=$(realpath "$1") row_count=$2 method=$3
directory=$(mktemp -d)
export RANGEFILL_DIR=$directory/cluster
url=file://$directory/backups
trap '"$binary" cluster stop >/dev/null; rm -rf "$directory"' EXIT

time_step() {
  local TIMEFORMAT="$1_seconds=%R"
  { time "${@:2}" 2>"$directory/errors" || { cat "$directory/errors" && false; }; } 2>&1
}
get_digest() { "$binary" sql -e "SELECT COUNT(*), SUM(amount_cents + status) FROM shop.orders WHERE id > $((row_count * 98 / 100))"; }
run_client() {
  local address
  address=$("$binary" cluster status --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["sql_addresses"][0])')
  "$1" -h 127.0.0.1 -P "${address##*:}" -u root -p"$(cat "$RANGEFILL_DIR/certs/root.password")" "${@:2}"
}
run_traffic() { echo "$1: $("$binary" workload run --rate "${RATE:-7000}" --duration "${DURATION:-10s}" 2>&1 | tail -n 1)"; }

"$binary" cluster start >/dev/null
"$binary" workload init --rows "$row_count" >/dev/null
"$binary" sql -e 'CREATE INDEX idx_customer ON shop.orders (customer_id, created_at)' >/dev/null
if [[ $method == guard ]]; then
  run_traffic warmup >/dev/null
  run_traffic before
  run_traffic during &
  while kill -0 $! 2>/dev/null; do "$binary" backup create --to "$url" 2>/dev/null; done
  run_traffic after
  exit
elif [[ $method == dump ]]; then
  time_step backup run_client mariadb-dump --single-transaction --databases shop --result-file "$directory/dump.sql"
  restore=(run_client mariadb -e "source $directory/dump.sql")
else
  time_step backup "$binary" backup create --to "$url"
  for ((end_id = row_count; end_id > row_count * 99 / 100; end_id -= 10000)); do
    echo "UPDATE shop.orders SET status = status + 1 WHERE id > $end_id - 10000 AND id <= $end_id;"
  done | "$binary" sql >/dev/null
  time_step incremental "$binary" backup create --to "$url" --incremental
  time_step verify "$binary" backup verify --from "$url"
  restore=("$binary" backup restore --from "$url")
fi
expected_digest=$(get_digest)
"$binary" sql -e 'DROP DATABASE shop' >/dev/null
time_step restore "${restore[@]}"
[[ $(get_digest) == "$expected_digest" ]]
"$binary" index verify shop.orders idx_customer
