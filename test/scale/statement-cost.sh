#!/usr/bin/env bash
# Prints the CPU time per statement of each role, and the latencies, with the index public.
# Usage: statement-cost.sh BINARY. The environment may set ROWS, RANGES, RATE and DURATION_SECONDS.
set -euo pipefail
binary=$1 rate=${RATE:-7000} duration_seconds=${DURATION_SECONDS:-15}
RANGEFILL_DIR=$(mktemp -d)
export RANGEFILL_DIR
trap '"$binary" cluster stop > /dev/null; rm -r "$RANGEFILL_DIR"' EXIT

# sum_cpu_microseconds ROLE
sum_cpu_microseconds() {
  for pid_path in "$RANGEFILL_DIR/run/$1"-*.pid; do cat "/proc/$(<"$pid_path")"/task/*/schedstat; done |
    awk '{ sum += $1 } END { printf "%.0f", sum / 1000 }'
}

"$binary" cluster start --stores 6 --workers 4 --gateways 2 > /dev/null
"$binary" workload init --rows "${ROWS:-5000000}" --ranges "${RANGES:-1000}" > /dev/null
"$binary" sql -e 'CREATE INDEX by_customer ON shop.orders (customer_id, created_at)' > /dev/null
# The first window warms the caches and allocates the log files. The second is measured.
"$binary" workload run --rate "$rate" --duration "$((2 * duration_seconds + 1))s" --window "${duration_seconds}s" > "$RANGEFILL_DIR/workload.txt" &
sleep "$duration_seconds.5"
declare -A start_microseconds
for role in store gateway meta; do start_microseconds[$role]=$(sum_cpu_microseconds $role); done
sleep "$duration_seconds"
for role in store gateway meta; do
  printf '%s_us=%d ' $role $((($(sum_cpu_microseconds $role) - start_microseconds[$role]) / duration_seconds / rate))
done
echo
wait $!
cat "$RANGEFILL_DIR/workload.txt"
