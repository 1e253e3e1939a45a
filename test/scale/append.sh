#!/bin/bash
# Measures shop.events on a new local cluster whose stores have one core each and a limited disk bandwidth. Each PHASE is a list
# of flags of STATEMENTS, which is test/statements. BINARY needs the build tag faultinject. It requires jq. See journal/sharded-keys.md.
set -euo pipefail
usage="usage: $0 BINARY STATEMENTS PHASE..."
binary=${1:?$usage} statements=${2:?$usage}
store_count=${STORES:-6} interval_count=${INTERVALS:-1} duration_seconds=${DURATION_SECONDS:-30}
# With fewer cores than stores, the stores share them.
first_core=${FIRST_CORE:-0} store_core_count=${STORE_CORES:-$store_count}
other_cores=$((first_core + store_core_count))-$((first_core + $(nproc) - 1))
RANGEFILL_DIR=$(mktemp -d)
export RANGEFILL_DIR RANGEFILL_FAULT_STATE="{\"disk\": {\"write_bytes_per_second\": $((${DISK_KB_PER_SECOND:-0} * 1000))}}"
trap '"$binary" cluster stop > /dev/null; rm -r "$RANGEFILL_DIR"' EXIT

run_sql() { "$binary" sql -e "$1" > /dev/null; }
# list_cpu_ticks ROLE
list_cpu_ticks() { for path in "$RANGEFILL_DIR/run/$1"-*.pid; do awk '{print $14 + $15}' "/proc/$(<"$path")/stat"; done; }

taskset -pc "$other_cores" $$ > /dev/null
"$binary" cluster start --stores "$store_count" --workers 1 --gateways "${GATEWAYS:-2}" > /dev/null
for number in $(seq "$store_count"); do
	taskset -apc $((first_core + number % store_core_count)) "$(<"$RANGEFILL_DIR/run/store-$number.pid")" > /dev/null
done
run_sql "CREATE DATABASE shop"
run_sql "CREATE TABLE shop.events (id BIGINT ${ID_OPTIONS:-} PRIMARY KEY, payload VARBINARY(4000) NOT NULL) ${SHARDS:+PARTITION BY KEY () PARTITIONS $SHARDS}"
if ((interval_count > 1)); then
	for ((index = 0; index < interval_count; index++)); do run_sql "INSERT INTO shop.events VALUES ($(((index << 40) + 1)), '')"; done
	"$binary" range split --table shop.events --count "$interval_count" > /dev/null
elif [[ -n ${ROWS:-} ]]; then
	seq "$ROWS" | awk 'BEGIN {print "id,payload"} {printf "%d,%020d\n", $1, $1}' > "$RANGEFILL_DIR/events.csv"
	"$binary" import --table shop.events "$RANGEFILL_DIR/events.csv" > /dev/null
fi

declare -A start_ticks
for phase in "${@:3}"; do
	read -ra flags <<< "$phase"
	echo "phase: $phase"
	for role in store gateway; do start_ticks[$role]=$(list_cpu_ticks $role); done
	"$statements" -dir "$RANGEFILL_DIR" -kind append -intervals "$interval_count" -phase "${duration_seconds}s" "${flags[@]}"
	for role in store gateway; do
		echo "percent of a core per $role:$(paste <(echo "${start_ticks[$role]}") <(list_cpu_ticks $role) |
			awk -v ticks=$((duration_seconds * $(getconf CLK_TCK))) '{printf " %d", 100 * ($2 - $1) / ticks}')"
	done
done
"$binary" cluster status --json | jq -c '{range_count, append_limits}'
