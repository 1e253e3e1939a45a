#!/bin/bash
# Measures builds under traffic on separate machines, with one node on each. Run each step on the machines named below, from
# the repository root after `make build`. Then give all output directories to `go run ./test/scale/report`. See docs/scale.md.
# Every machine needs RANGEFILL_JOIN, RANGEFILL_CERTS_DIR and OUTPUT_DIRECTORY.
set -euo pipefail
usage="usage: $0 STEP, one of
  start ROLE FLAG...        every machine with a node; the flags are those of the role
  traffic FLAG...           every client, after 'workload init'; the flags are those of 'workload run'
  build                     one machine: CREATE INDEX with INDEX_OPTIONS, the baseline, verification and DROP INDEX
  record NAME COMMAND...    one machine: any other interval for the report
  stop-traffic              every client"
PATH=$PWD/bin:$PATH
output_directory=${OUTPUT_DIRECTORY:?$usage}

get_unix_milliseconds() { echo $((${EPOCHREALTIME//[.,]/} / 1000)); }

# record_cpu ROLE PID prints the CPU ticks of the process, the machine's busy ticks and its stolen ticks, until the process ends.
record_cpu() {
	local process machine
	while read -ra process < "/proc/$2/stat"; do
		read -ra machine < /proc/stat
		echo "$(get_unix_milliseconds) $1 $((process[13] + process[14])) $((machine[1] + machine[2] + machine[3] + machine[6] + machine[7])) ${machine[8]}"
		sleep 1
	done
}

# start_node ROLE FLAG...
start_node() {
	rangefill "$@" >> "$output_directory/$1.log" 2>&1 &
	echo $! > "$output_directory/$1.pid"
	record_cpu "$1" $! >> "$output_directory/cpu" 2> /dev/null &
}

start_traffic() {
	rangefill workload run --window 1s --sample-file "$output_directory/samples" "$@" > "$output_directory/traffic.log" 2>&1 &
	echo $! > "$output_directory/traffic.pid"
}

stop_traffic() {
	local pid
	pid=$(< "$output_directory/traffic.pid")
	kill "$pid" || { tail -n 3 "$output_directory/traffic.log" >&2 && exit 1; }
	tail --pid "$pid" --follow /dev/null
	gzip --force "$output_directory/samples"
	tail -n 1 "$output_directory/traffic.log"
}

# record_interval NAME COMMAND...
record_interval() {
	local start_milliseconds
	start_milliseconds=$(get_unix_milliseconds)
	"${@:2}"
	echo "$1 $start_milliseconds $(get_unix_milliseconds)" >> "$output_directory/intervals"
}

measure_build() {
	record_interval before sleep 10
	record_interval job rangefill sql -e "CREATE INDEX idx ON shop.orders (customer_id, created_at) ${INDEX_OPTIONS:-}"
	# The stores delete the build's runs in this time.
	sleep 5
	record_interval baseline sleep 15
	record_interval verify rangefill index verify shop.orders idx
	rangefill sql -e 'DROP INDEX idx ON shop.orders'
}

case ${1:-} in
start) start_node "${2:?$usage}" "${@:3}" ;;
traffic) start_traffic "${@:2}" ;;
build) measure_build ;;
record) record_interval "${2:?$usage}" "${@:3}" ;;
stop-traffic) stop_traffic ;;
*) echo "$usage" >&2 && exit 2 ;;
esac
