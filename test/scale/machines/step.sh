#!/bin/bash
# Measures index builds on separate machines. Run each step on all machines at once; each does its own part. See docs/scale.md.
set -euo pipefail
usage="usage: $0 STEP, one of
  start               measure the links, start the nodes and the recorders, and wait for all stores
  load                create and fill shop.orders
  workers COUNT [FLAG...]
                      restart the workers with these flags, and with COUNT (0 or 1) on each machine of stores
  traffic [FLAG...]   replace the traffic by 'workload run' with these flags, or stop it
  restart ROLE...     restart those nodes at once with the payload's binary, and wait for all stores
  run ACTION...       perform the actions of actions.sh in order, up to the first that fails
  collect             put the records and the logs' warnings into OUTPUT_DIRECTORY, for report.py
The variables are MACHINE_INDEX, HOST_PREFIX (the host name without the index), OUTPUT_DIRECTORY, WORK_DIRECTORY,
and PAYLOAD_DIRECTORY, which holds rangefill.zst, certs and a settings.sh such as those in the directory settings."
(($# > 0)) || { echo "$usage" >&2 && exit 2; }
script_directory=$(dirname "$(realpath "$0")")
source "$PAYLOAD_DIRECTORY/settings.sh"
source "$script_directory/nodes.sh"
source "$script_directory/actions.sh"
trap 'echo "the step has failed on $host: $BASH_COMMAND" >&2' ERR

# measure_links records what a machine can receive from eight machines of stores: first all of those, then all of the workers'.
measure_links() {
	local peers=() offset
	for offset in {1..8}; do peers+=("$HOST_PREFIX$((first_store + (MACHINE_INDEX + offset * 17) % STORE_MACHINE_COUNT))"); done
	[[ $role != store ]] || start_process link-server python3 "$script_directory/links.py" serve
	[[ $role == store ]] || sleep 6
	[[ $role != store && $role != worker ]] || python3 "$script_directory/links.py" receive "${peers[@]}" >"$OUTPUT_DIRECTORY/link-bytes-per-second"
}

start_recorders() {
	local targets=() slot
	for slot in $(list_slots); do targets+=("$role:$((first_http_port + slot))"); done
	[[ $role != store ]] || targets+=("worker:$((first_http_port + local_worker_slot))")
	start_process timeline python3 "$script_directory/record.py" "$role" "${targets[@]}"
	[[ $role != gateway ]] || start_process round-trips python3 "$script_directory/links.py" probe "$HOST_PREFIX" $first_store $first_worker
}

load_rows() {
	((MACHINE_INDEX >= first_worker)) || return 0
	rangefill workload init "${INIT_FLAGS[@]}" --shard "$((MACHINE_INDEX - first_worker))/$((machine_count - first_worker))" >"$WORK_DIRECTORY/load.log" 2>&1 ||
		{ tail -n 2 "$WORK_DIRECTORY/load.log" >&2 && return 1; }
	((MACHINE_INDEX != first_worker)) || echo "loaded after $SECONDS s"
}

# restart_workers LOCAL_WORKER_COUNT FLAG...
restart_workers() {
	local slot
	if [[ $role == store ]]; then
		stop_process node-$local_worker_slot
		(($1 == 0)) || start_node worker $local_worker_slot "${LOCAL_WORKER_FLAGS[@]}" "${@:2}"
	elif [[ $role == worker ]]; then
		for slot in $(list_slots); do stop_process "node-$slot" && start_node worker "$slot" "${WORKER_FLAGS[@]}" "${@:2}"; done
	fi
	# The workers register, and elect an owner.
	sleep 4
}

replace_traffic() {
	[[ $role == gateway ]] || return 0
	stop_process traffic
	(($# > 0)) || return 0
	local samples=$WORK_DIRECTORY/samples-$EPOCHSECONDS
	start_process traffic rangefill workload run --window 1s --connections 400 --sample-file "$samples" --shard "$((MACHINE_INDEX - first_gateway))/$GATEWAY_COUNT" "$@"
	wait_until 45 test -s "$samples" || { tail -n 2 "$WORK_DIRECTORY/traffic.log" >&2 && return 1; }
}

collect_records() {
	local samples
	cd "$WORK_DIRECTORY"
	head -n -1 timeline.log | xz >"$OUTPUT_DIRECTORY/timeline.jsonl.xz"
	{ grep -hE 'WARN|ERROR|panic|planned|step finished' ./*.log || true; } | cut -c1-300 | tail -n 200 | xz >"$OUTPUT_DIRECTORY/warnings.xz"
	[[ $role == gateway ]] || return 0
	head -n -1 round-trips.log | xz >"$OUTPUT_DIRECTORY/round-trips.xz"
	shopt -s nullglob
	for samples in samples-*; do python3 "$script_directory/latencies.py" <"$samples"; done | xz >"$OUTPUT_DIRECTORY/latencies.txt.xz"
}

case $1 in
start)
	install_payload
	measure_links
	# The clock of a cluster's formation starts here, on every machine at about the same time.
	[[ $role != store && $role != meta && $role != gateway ]] || sleep $((SECONDS < 12 ? 12 - SECONDS : 0))
	SECONDS=0
	start_own_nodes
	start_recorders
	wait_for_stores
	;;
load) load_rows ;;
workers) restart_workers "${2:?$usage}" "${@:3}" ;;
traffic) replace_traffic "${@:2}" ;;
restart)
	install_payload
	if [[ " ${*:2} " == *" $role "* ]]; then stop_own_nodes && start_own_nodes; fi
	wait_for_stores
	;;
run) run_actions "${@:2}" ;;
collect) collect_records ;;
*) echo "$usage" >&2 && exit 2 ;;
esac
