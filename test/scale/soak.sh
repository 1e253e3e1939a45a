#!/bin/bash
# Stretches one build on wide, aged rows over MINUTES, under traffic, while ranges of about 100 MB move
# and a node is killed every KILL_SECONDS. It fails if the index is wrong, or if a resource keeps growing.
# Run it from the repository root after `make build`. It requires jq, and about 20 GB in TMPDIR. See docs/scale.md.
set -euo pipefail
usage="usage: $0 OUTPUT_DIRECTORY [MINUTES [ROWS [KILL_SECONDS]]]"
output_directory=${1:?$usage} duration_seconds=$((${2:-45} * 60)) row_count=${3:-500000} kill_interval_seconds=${4:-180}
statement_rate=700 rows_per_range=29000
directory=$(mktemp -d)
export RANGEFILL_DIR=$directory/cluster PATH=$PWD/bin:$PATH RANGEFILL_RANGE_MAX_BYTES=128MiB
mkdir -p "$output_directory"

clean_up() {
	jobs -p | xargs -r kill 2> /dev/null || true
	wait
	rangefill cluster stop > /dev/null
	cp -r "$RANGEFILL_DIR/logs" "$output_directory"
	rm -rf "$directory"
}
trap clean_up EXIT

is_before_deadline() { ((SECONDS < duration_seconds)); }
list_nodes() { rangefill cluster status --json | jq -r ".nodes[] | select(.pid > 0) | select($1) | .$2"; }
set_row_limit() { rangefill sql -e "SET GLOBAL index_build_max_rows_per_second = $1" > /dev/null; }
print_max_mebibytes() { awk '$1 > max {max = $1} END {printf " %d", max / 1024}'; }

# record_samples prints, for each resource, the MiB of the node that uses the most.
record_samples() {
	set +e
	echo seconds store_memory worker_memory gateway_memory meta_memory pebble raft_log etcd_database etcd_log temporary_files
	while is_before_deadline; do
		printf %d $SECONDS
		for role in store worker gateway meta; do
			for pid in $(list_nodes ".role == \"$role\"" pid); do awk '/RssAnon/ {print $2}' "/proc/$pid/status"; done | print_max_mebibytes
		done
		for path in store/pebble store/journal meta/etcd/member/snap meta/etcd/member/wal; do
			du -sk "$RANGEFILL_DIR"/data/*/$path | print_max_mebibytes
		done
		for store in "$RANGEFILL_DIR"/data/store-*/store; do
			du -sck "$store"/snapshots "$store"/files/{temporary.,[1-9]}* | tail -n 1
		done | print_max_mebibytes
		echo
		sleep 10
	done
}

move_ranges() {
	set +e
	while sleep 15 && is_before_deadline; do
		read -r range_id size_bytes < <(rangefill range list --table shop.orders --json | jq -r '.[] | select(.size_bytes > 8e7) | "\(.id) \(.size_bytes)"' | shuf -n 1)
		rangefill range move "$range_id" --to "$(list_nodes '.role == "store"' name | shuf -n 3 | paste -sd ,)" > /dev/null &&
			echo "$SECONDS s: moved range $range_id of $((size_bytes / 1000000)) MB"
	done
}

# kill_nodes kills the nodes of one fault 5 s apart, and restarts them 20 s after the last.
kill_nodes() {
	local faults=('.role=="store"' '.is_owner' '.role=="store" .is_meta_leader' '.role=="gateway"' '.role=="store" .role=="store"'
		'.is_meta_leader' '.role=="worker" .role=="store" .is_owner')
	for ((index = 0; (index * 2 + 1) * kill_interval_seconds / 2 < duration_seconds; index++)); do
		until ((SECONDS >= (index * 2 + 1) * kill_interval_seconds / 2)); do sleep 1; done
		for selector in ${faults[index % ${#faults[@]}]}; do
			until name=$(list_nodes "$selector" name | shuf -n 1) && [[ -n $name ]]; do sleep 1; done
			kill -KILL "$(list_nodes ".name == \"$name\"" pid)"
			echo "$SECONDS s: killed $name"
			sleep 5
		done
		sleep 15
		rangefill cluster start > /dev/null
	done
}

# check_growth compares the peaks of the last two thirds. The first includes the filling of caches.
check_growth() {
	awk -v duration=$duration_seconds 'NR == 1 {column_count = split($0, names); next}
		{for (column = 2; column <= NF; column++) if ($column > peaks[column, third = int(3 * $1 / duration)]) peaks[column, third] = $column}
		END {
			print "peak MiB in each third:"
			for (column = 2; column <= column_count; column++) {
				is_growing = peaks[column, 2] > 1.25 * (peaks[column, 0] > peaks[column, 1] ? peaks[column, 0] : peaks[column, 1]) + 32
				printf "%-16s %6d %6d %6d %s\n", names[column], peaks[column, 0], peaks[column, 1], peaks[column, 2], is_growing ? "GROWING" : ""
				growing_count += is_growing
			}
			exit growing_count > 0
		}' "$output_directory/samples"
}

# Aging waits for garbage collection. The build runs with the default retention.
RANGEFILL_GC_RETENTION=5s rangefill cluster start --stores 5 --workers 3 --gateways 2 > /dev/null
rangefill workload init --schema freight --state aged --rows "$row_count" --ranges $((row_count / rows_per_range))
rangefill cluster stop > /dev/null
rangefill cluster start > /dev/null

# The limit counts each row in the scan and again in the ingest. It leaves a part of the ingest for after the deadline.
set_row_limit $((row_count * 5 / 3 / duration_seconds))
rangefill workload run --json --rate $statement_rate --uniform-share 0.5 > "$output_directory/traffic.json" 2> "$output_directory/traffic.log" &
traffic_pid=$!
SECONDS=0
# The build outlives this client's gateway.
rangefill sql -e 'CREATE INDEX idx_soak ON shop.orders (customer_id, created_at)' > /dev/null 2>&1 &
record_samples > "$output_directory/samples" 2> /dev/null &
move_ranges > "$output_directory/moves" 2>&1 &
move_pid=$!
kill_nodes | tee "$output_directory/kills"
wait $move_pid || true

rangefill job show 1 > "$output_directory/job"
rangefill job show 1 --json | jq -er 'select(.state == "running") | "progress at the deadline: \(.progress)"'
set_row_limit 0
rangefill job watch 1 > /dev/null
echo "build: $SECONDS s, $(grep -c killed "$output_directory/kills") kills, $(grep -c moved "$output_directory/moves") moves"
kill $traffic_pid
wait $traffic_pid
jq -c .total "$output_directory/traffic.json"
rangefill index verify shop.orders idx_soak
rangefill range check
check_growth
