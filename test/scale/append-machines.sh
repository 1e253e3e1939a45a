#!/bin/bash
# Compares sharded with unsharded ascending inserts on separate machines, whose cores and disks the operator limits.
# Every machine needs bin/rangefill, RANGEFILL_JOIN and RANGEFILL_CERTS_DIR. The client also needs jq, and test/statements
# built as bin/statements. See journal/sharded-keys.md.
set -euo pipefail
usage="usage: $0 start ROLE HOST:PORT DIRECTORY | measure STORE_COUNT"
PATH=$PWD/bin:$PATH

# start_node ROLE HOST:PORT DIRECTORY
start_node() {
	local flags=(--listen "$2")
	[[ $1 == gateway || $1 == worker ]] || flags+=(--data-dir "$3/data")
	mkdir -p "$3"
	rangefill "$1" "${flags[@]}" > "$3/log" 2>&1 &
	echo $! > "$3/pid"
}

# measure_rate PAYLOAD_BYTES TABLE_OPTIONS prints each window to stderr, and then the mean rate.
measure_rate() {
	local duration_seconds=${DURATION_SECONDS:-600}
	rangefill sql -e "CREATE TABLE shop.events (id BIGINT PRIMARY KEY, payload VARBINARY(4000) NOT NULL) $2" > /dev/null
	statements -gateways "$(rangefill cluster status --json | jq -r '.sql_addresses | join(",")')" -certs-dir "$RANGEFILL_CERTS_DIR" \
		-kind append -payload-bytes "$1" -connections "${CONNECTIONS:-4000}" -phase "${duration_seconds}s" -window "$((duration_seconds * 100))ms" |
		awk -F '[= ]' '{print > "/dev/stderr"; sum += $4} END {printf "%d", sum / NR}'
	rangefill sql -e "DROP TABLE shop.events" > /dev/null
}

# compare_rates STORE_COUNT
compare_rates() {
	local unsharded_rate sharded_rate
	until rangefill cluster status --json | jq -e "(.sql_addresses | length > 0) and ([.nodes[] | select(.role == \"store\" and .is_alive)] | length == $1)" > /dev/null; do
		((SECONDS < 120)) || { echo "expected a gateway and $1 live stores" >&2 && exit 1; }
		sleep 1
	done
	rangefill sql -e "CREATE DATABASE IF NOT EXISTS shop" > /dev/null
	for payload_bytes in 20 3300; do
		unsharded_rate=$(measure_rate $payload_bytes "")
		sharded_rate=$(measure_rate $payload_bytes "PARTITION BY KEY () PARTITIONS ${SHARDS:-$1}")
		echo "store_count=$1 payload_bytes=$payload_bytes unsharded_rate=$unsharded_rate sharded_rate=$sharded_rate"
	done
}

shopt -s inherit_errexit
case ${1:-} in
start) start_node "${2:?$usage}" "${3:?$usage}" "${4:?$usage}" ;;
measure) compare_rates "${2:?$usage}" ;;
*) echo "$usage" >&2 && exit 2 ;;
esac
