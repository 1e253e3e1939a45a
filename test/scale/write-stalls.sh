#!/bin/bash
# Prints the write p99 of each second while the append range moves, first to a live store and then to a paused one,
# and for 90 s after the meta leader's death. Run it from the repository root after `make build`. It requires jq.
set -euo pipefail
usage="usage: $0 RANGES STATEMENTS_PER_SECOND"
range_count=${1:?$usage} statement_rate=${2:?$usage}
directory=$(mktemp -d)
export RANGEFILL_DIR=$directory/cluster PATH=$PWD/bin:$PATH
trap 'rangefill cluster stop > /dev/null; rm -rf "$directory"' EXIT

get_pid() { rangefill cluster status --json | jq ".nodes[] | select($1) | .pid"; }
wait_for_second() { while ((SECONDS < $1)); do sleep 0.2; done; echo "$SECONDS s: $2"; }

# plan_move replaces the leader of the append range with target_store.
plan_move() {
	read -r range_id target_store kept_stores < <(rangefill range list --table shop.orders --json |
		jq -r 'last | "\(.id) \([range(1; 7) | "store-\(.)"] - .replicas | first) \(.replicas - [.leader] | join(","))"')
}

rangefill cluster start --stores 6 --workers 1 --gateways 2 > /dev/null
rangefill workload init --rows 5000000 --ranges "$range_count" > /dev/null
rangefill sql -e 'CREATE INDEX idx ON shop.orders (customer_id, created_at)' > /dev/null
rangefill workload run --json --rate "$statement_rate" --window 1s --duration 160s > "$directory/traffic" 2> /dev/null &
traffic_pid=$! SECONDS=0
wait_for_second 25 "move to a live store"
plan_move
rangefill range move "$range_id" --to "$kept_stores,$target_store"
wait_for_second 40 "move to a paused store"
plan_move
paused_pid=$(get_pid ".name == \"$target_store\"")
kill -STOP "$paused_pid"
timeout 20 rangefill range move "$range_id" --to "$kept_stores,$target_store" || true
wait_for_second 62 "the paused store resumes"
kill -CONT "$paused_pid"
wait_for_second 70 "the meta leader is killed"
kill -KILL "$(get_pid .is_meta_leader)"
wait "$traffic_pid"
jq -r '[.windows[].writes.p99_ms | round] | range(0; length; 10) as $second | "write p99 (ms) from \($second) s: \(.[$second:$second + 10] | join(" "))"' "$directory/traffic"
