# Starts and stops the processes of one machine. The machines are numbered from 0: three for meta, then stores, workers and gateways.
first_store=3
first_worker=$((first_store + STORE_MACHINE_COUNT))
first_gateway=$((first_worker + WORKER_MACHINE_COUNT))
machine_count=$((first_gateway + GATEWAY_COUNT))
roles=(meta store worker gateway)
role=${roles[(MACHINE_INDEX >= first_store) + (MACHINE_INDEX >= first_worker) + (MACHINE_INDEX >= first_gateway)]}
host=$HOST_PREFIX$MACHINE_INDEX
# A node's slot is its index on the machine, and determines its ports.
first_port=7400 first_http_port=8000 local_worker_slot=99
export PATH=$WORK_DIRECTORY:$PATH RANGEFILL_CERTS_DIR=$WORK_DIRECTORY/certs
export RANGEFILL_JOIN=${HOST_PREFIX}0:$first_port,${HOST_PREFIX}1:$first_port,${HOST_PREFIX}2:$first_port
ulimit -n "$(ulimit -Hn)"

# wait_until TIMEOUT_SECONDS COMMAND...
wait_until() {
	local deadline=$((SECONDS + $1))
	until "${@:2}"; do ((SECONDS < deadline)) && sleep 0.5 || return 1; done
}

install_payload() {
	mkdir -p "$WORK_DIRECTORY"
	zstd --quiet --decompress --force "$PAYLOAD_DIRECTORY/rangefill.zst" -o "$WORK_DIRECTORY/rangefill"
	chmod +x "$WORK_DIRECTORY/rangefill"
	cp -r "$PAYLOAD_DIRECTORY/certs" "$WORK_DIRECTORY" && chmod -R go-rwx "$WORK_DIRECTORY/certs"
}

# start_process NAME COMMAND... appends the output to NAME.log.
start_process() {
	"${@:2}" >>"$WORK_DIRECTORY/$1.log" 2>&1 </dev/null &
	echo $! >"$WORK_DIRECTORY/$1.pid"
}

# stop_process NAME [SIGNAL] does nothing unless the process runs.
stop_process() {
	local pid_path=$WORK_DIRECTORY/$1.pid pid
	[[ -f $pid_path ]] || return 0
	pid=$(<"$pid_path") && rm "$pid_path"
	kill "-${2:-TERM}" "$pid" 2>/dev/null || return 0
	timeout 30 tail --pid "$pid" --sleep-interval 0.1 --follow /dev/null
}

list_slots() {
	case $role in
	store) seq 0 $((STORES_PER_MACHINE - 1)) ;;
	worker) seq 0 $((WORKERS_PER_MACHINE - 1)) ;;
	*) echo 0 ;;
	esac
}

# start_node ROLE SLOT FLAG...
start_node() {
	local port=$((first_port + $2)) variables=()
	[[ $1 != store ]] || variables=("GOMAXPROCS=$STORE_THREAD_COUNT")
	echo "${@:3}" >"$WORK_DIRECTORY/node-$2.flags"
	start_process "node-$2" env "${variables[@]}" rangefill "$1" --name "$1-$MACHINE_INDEX-$2" --zone "zone-$((MACHINE_INDEX % 3))" --data-dir "$WORK_DIRECTORY/data-$2" \
		--listen "0.0.0.0:$port" --advertise "$host:$port" --http-listen "0.0.0.0:$((first_http_port + $2))" "${@:3}"
}

# start_node_again ROLE SLOT uses the flags of the last start.
start_node_again() {
	local flags
	read -ra flags <"$WORK_DIRECTORY/node-$2.flags"
	start_node "$1" "$2" "${flags[@]}"
}

start_own_nodes() {
	local slot flags=()
	[[ $role != worker ]] || flags=("${WORKER_FLAGS[@]}")
	for slot in $(list_slots); do start_node "$role" "$slot" "${flags[@]}"; done
}

stop_own_nodes() {
	local slot
	for slot in $(list_slots); do stop_process "node-$slot" & done
	wait
}

are_all_stores_alive() {
	sleep 2
	rangefill cluster status --json >"$WORK_DIRECTORY/status.json" 2>/dev/null || return 1
	python3 -c 'import json, sys; sys.exit(sum(node["role"] == "store" and node["is_alive"] for node in json.load(sys.stdin)["nodes"] or []) < int(sys.argv[1]))' \
		$((STORES_PER_MACHINE * STORE_MACHINE_COUNT)) <"$WORK_DIRECTORY/status.json"
}

# wait_for_stores blocks the machines that load rows, whose ranges must spread over all stores.
wait_for_stores() {
	((MACHINE_INDEX >= first_worker)) || return 0
	wait_until 120 are_all_stores_alive
	((MACHINE_INDEX != first_worker)) || echo "all stores are alive after $SECONDS s"
}

# fetch_page SLOT PATH
fetch_page() { python3 "$script_directory/pages.py" $((first_http_port + $1)) "$2"; }
