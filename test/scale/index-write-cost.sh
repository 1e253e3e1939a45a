#!/usr/bin/env bash
# Prints the latencies in ms, and the CPU time per statement, before, during and after a build that lasts one window.
# Usage: index-write-cost.sh BINARY [FLAG of `workload run`]... The environment may set RANGES, RATE and WINDOW_SECONDS.
set -euo pipefail
binary=$1 rate=${RATE:-7000} window_seconds=${WINDOW_SECONDS:-4} row_count=2000000
shift
RANGEFILL_DIR=$(mktemp -d)
export RANGEFILL_DIR
trap '"$binary" cluster stop > /dev/null; rm -r "$RANGEFILL_DIR"' EXIT

sum_cpu_microseconds() {
  for pid_path in "$RANGEFILL_DIR"/run/{store,gateway,meta}-*.pid; do cat "/proc/$(<"$pid_path")"/task/*/schedstat; done |
    awk '{ sum += $1 } END { printf "%.0f", sum / 1000 }'
}

# measure_window NAME [FLAG]...
measure_window() {
  local start_microseconds
  start_microseconds=$(sum_cpu_microseconds)
  "$binary" workload run --rate "$rate" --duration "${window_seconds}s" "${@:2}" |
    awk -v name="$1" '$1 == "total" { printf "%-6s write_p50=%s write_p99=%s read_p50=%s read_p99=%s served=%s", name, $7, $8, $3, $4, $10 }'
  echo " cpu_us=$((($(sum_cpu_microseconds) - start_microseconds) / window_seconds / rate))"
}

"$binary" cluster start --stores 6 --workers 4 --gateways 2 > /dev/null
"$binary" workload init --rows $row_count --ranges "${RANGES:-1000}" > /dev/null
measure_window warm-up "$@" > /dev/null
measure_window before "$@"
"$binary" sql -e "SET GLOBAL index_build_max_rows_per_second = $((row_count / window_seconds)); CREATE INDEX by_customer ON shop.orders (customer_id, created_at)" > /dev/null &
sleep 0.5
measure_window during "$@"
wait $!
measure_window after "$@"
