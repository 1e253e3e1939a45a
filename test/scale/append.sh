#!/bin/bash
# Measures ascending inserts on a new local cluster whose stores have one core each and a limited disk bandwidth.
# BINARY needs the build tag faultinject, and STATEMENTS is test/statements. It requires jq. See journal/sharded-keys.md.
set -euo pipefail
usage="usage: $0 BINARY STATEMENTS [FLAG_OF_STATEMENTS...]"
binary=${1:?$usage} statements=${2:?$usage}
store_count=${STORES:-6} first_core=${FIRST_CORE:-0} interval_count=${INTERVALS:-1} duration_seconds=${DURATION_SECONDS:-30}
other_cores=$((first_core + store_count))-$((first_core + $(nproc) - 1))
RANGEFILL_DIR=$(mktemp -d)
export RANGEFILL_DIR RANGEFILL_FAULT_STATE="{\"disk\": {\"write_bytes_per_second\": $((${DISK_MB_PER_SECOND:-0} * 1000000))}}"
trap '"$binary" cluster stop > /dev/null; rm -r "$RANGEFILL_DIR"' EXIT

run_sql() { "$binary" sql -e "$1" > /dev/null; }
# list_cpu_ticks ROLE
list_cpu_ticks() { for path in "$RANGEFILL_DIR/run/$1"-*.pid; do awk '{print $14 + $15}' "/proc/$(<"$path")/stat"; done; }

taskset -pc "$other_cores" $$ > /dev/null
"$binary" cluster start --stores "$store_count" --workers 1 --gateways "${GATEWAYS:-2}" > /dev/null
for number in $(seq "$store_count"); do
	taskset -apc $((first_core + number - 1)) "$(<"$RANGEFILL_DIR/run/store-$number.pid")" > /dev/null
done
run_sql "CREATE DATABASE shop"
run_sql "CREATE TABLE shop.events (id BIGINT ${ID_OPTIONS:-} PRIMARY KEY, payload VARBINARY(4000) NOT NULL) ${TABLE_OPTIONS:-}"
if ((interval_count > 1)); then
	for ((index = 0; index < interval_count; index++)); do run_sql "INSERT INTO shop.events VALUES ($(((index << 40) + 1)), '')"; done
	"$binary" range split --table shop.events --count "$interval_count" > /dev/null
fi

declare -A start_ticks
for role in store gateway meta; do start_ticks[$role]=$(list_cpu_ticks $role); done
"$statements" -dir "$RANGEFILL_DIR" -kind append -intervals "$interval_count" -phase "${duration_seconds}s" "${@:3}"
for role in store gateway meta; do
	echo "percent of a core per $role:$(paste <(echo "${start_ticks[$role]}") <(list_cpu_ticks $role) |
		awk -v ticks=$((duration_seconds * $(getconf CLK_TCK))) '{printf " %d", 100 * ($2 - $1) / ticks}')"
done
echo "ranges: $("$binary" range list --table shop.events --json | jq length)"
