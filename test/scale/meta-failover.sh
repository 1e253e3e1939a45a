#!/bin/bash
# Starts a loaded and stopped local cluster, so that all caches are cold, and kills its meta leader
# under traffic. Run it from the repository root after `make build`. It requires jq. See docs/scale.md.
set -euo pipefail
usage="usage: $0 DIRECTORY RANGES STATEMENTS_PER_SECOND [SIGNAL]"
export RANGEFILL_DIR=${1:?$usage} PATH=$PWD/bin:$PATH
range_count=${2:?$usage} statement_rate=${3:?$usage} signal=${4:-KILL}
trap 'rangefill cluster stop' EXIT

wait_for_directory() {
	until rangefill cluster status --json | jq -e ".range_count >= $range_count" > /dev/null; do sleep 0.2; done
}

rangefill cluster start > /dev/null
wait_for_directory
rangefill workload run --json --rate "$statement_rate" --window 1s --duration 12s > "$RANGEFILL_DIR/traffic.json" 2> /dev/null &
sleep 5
kill "-$signal" "$(rangefill cluster status --json | jq '.nodes[] | select(.is_meta_leader) | .pid')"
TIMEFORMAT="complete directory: %1R s"
time wait_for_directory
wait
jq -r '"maximum latency per second (ms): \([.windows[] | [.reads.max_ms, .writes.max_ms] | max | round] | join(" "))",
	"served share: \(.total.served_share)"' "$RANGEFILL_DIR/traffic.json"
