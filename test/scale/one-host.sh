#!/bin/bash
# Measures a large cluster on one Linux host. Run it from the repository root after `make build`.
# With STATEMENTS_PER_SECOND, it also builds under traffic, churn and faults. It requires jq. See docs/scale.md.
set -euo pipefail
usage="usage: $0 STORES WORKERS ROWS RANGES [STATEMENTS_PER_SECOND]"
store_count=${1:?$usage} worker_count=${2:?$usage} row_count=${3:?$usage} range_count=${4:?$usage} statement_rate=${5:-}
directory=$(mktemp -d)
export RANGEFILL_DIR=$directory/cluster PATH=$PWD/bin:$PATH
trap 'rangefill cluster stop > /dev/null; rm -rf "$directory"' EXIT

time_command() {
	local TIMEFORMAT="$1: %1R s"
	time "${@:2}" > /dev/null
}
list_pids() { rangefill cluster status --json | jq ".nodes[] | select($1) | .pid"; }
sum_cpu_ticks() { for pid in "$@"; do cat "/proc/$pid/stat"; done | awk '{ticks += $14 + $15} END {print ticks}'; }
create_index() { rangefill sql -e "CREATE INDEX $1 ON shop.orders (customer_id, created_at)"; }
wait_for_scan() { until rangefill job show --json | jq -e '.state == "running" and .rows_scanned > 0' > /dev/null; do sleep 0.5; done; }

report_idle_usage() {
	local pids start_ticks
	mapfile -t pids < <(list_pids true)
	# The first sweep for locks loads all routes after 30 s.
	sleep 40
	start_ticks=$(sum_cpu_ticks "${pids[@]}")
	sleep 20
	echo "idle: $((($(sum_cpu_ticks "${pids[@]}") - start_ticks) * 50 / $(getconf CLK_TCK))) millicores"
	for pid in $(list_pids '.role == "store"'); do grep RssAnon "/proc/$pid/status"; done |
		awk '{kibibytes += $2} END {printf "anonymous memory of the stores: %d MiB\n", kibibytes / 1024}'
}

# build_with_faults kills a store during the scan, and then the meta leader.
build_with_faults() {
	rangefill workload run --json --rate "$statement_rate" --window 1s > "$directory/traffic" 2> /dev/null &
	local traffic_pid=$!
	rangefill churn --rate 50 > "$directory/churn" 2>&1 &
	local churn_pid=$!
	sleep 10
	time_command "build with faults" create_index idx_faults &
	local build_pid=$! start_seconds=$((SECONDS - 10))
	wait_for_scan
	kill -KILL "$(list_pids '.name == "store-1"')"
	echo "store killed at $((SECONDS - start_seconds)) s"
	sleep 6
	time_command "store restart" rangefill cluster restart-node store-1
	kill -KILL "$(list_pids .is_meta_leader)"
	echo "meta leader killed at $((SECONDS - start_seconds)) s, progress $(rangefill job show --json | jq .progress)"
	wait "$build_pid"
	kill "$traffic_pid" "$churn_pid"
	wait "$traffic_pid" "$churn_pid"
	tail -n 1 "$directory/churn"
	echo "maximum latency per second (ms): $(jq -j '.windows[] | "\([.reads.max_ms, .writes.max_ms] | max | round) "' "$directory/traffic")"
	echo "served share: $(jq .total.served_share "$directory/traffic")"
	rangefill index verify shop.orders idx_faults
}

time_command "start" rangefill cluster start --stores "$store_count" --workers "$worker_count" --gateways 2
time_command "load" rangefill workload init --rows "$row_count" --ranges "$range_count"
report_idle_usage
for attempt in 1 2 3; do
	((attempt == 1)) || rangefill sql -e 'DROP INDEX idx_calm ON shop.orders' > /dev/null
	time_command "calm build" create_index idx_calm
done
grep -h 'step=JOB_STEP_PLAN state=JOB_STATE_RUNNING' "$RANGEFILL_DIR"/logs/worker-*.log | sed 's/.*duration=/planning: /'
if [[ -n $statement_rate ]]; then
	build_with_faults
else
	rangefill index verify shop.orders idx_calm
fi
