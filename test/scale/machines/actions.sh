# The actions of `step.sh run`. Machine 0 performs them, and records the intervals for report.py.
#   before:SECONDS, baseline:SECONDS   record the traffic alone; baseline without SECONDS is as long as the last build
#   build:TIMEOUT_SECONDS              CREATE INDEX
#   verify, drop                       index verify; DROP INDEX
#   churn:RATE                         range changes per second from now on
#   sleep:SECONDS, sql:STATEMENT       neither is recorded
#   binlog:enable, binlog:disable      rangefill binlog
#   lag:SECONDS                        write the binlog's lag to binlog-lags, in the background
#   faults:ROUND                       the five faults, during the next action. ROUND counts from 0, and selects other stores each time.
#   profile:NAME                       CPU profiles of some machines, during the next action
# The other machines take part in the last two. They read the starting time from a table, which machine 0 writes.

# The faults' delays in seconds, which put all of them into a build of 28 s.
store_destruction_delay=4 store_kill_delay=7 owner_kill_delay=10 worker_pause_delay=13 meta_kill_delay=17
announcement_seconds=4

get_unix_milliseconds() { echo $((${EPOCHREALTIME//[.,]/} / 1000)); }

# record_interval NAME COMMAND...
record_interval() {
	local start_milliseconds status=0
	start_milliseconds=$(get_unix_milliseconds)
	"${@:2}" >"$WORK_DIRECTORY/action.out" 2>&1 || status=$?
	echo "$1 $start_milliseconds $(get_unix_milliseconds)" >>"$OUTPUT_DIRECTORY/intervals"
	echo "$1: $(($(get_unix_milliseconds) - start_milliseconds)) ms, status=$status $(tail -n 2 "$WORK_DIRECTORY/action.out")"
	return $status
}

# announce_start ACTION
announce_start() {
	local start_seconds=$((EPOCHSECONDS + announcement_seconds))
	rangefill sql -e "CREATE DATABASE IF NOT EXISTS measurement; CREATE TABLE IF NOT EXISTS measurement.starts (action VARCHAR(99) PRIMARY KEY, unix_seconds BIGINT);
		INSERT INTO measurement.starts VALUES ('$1', $start_seconds)" >/dev/null
	sleep_until $start_seconds
}

sleep_until() { sleep "$(awk "BEGIN { print ($1 > $EPOCHREALTIME ? $1 - $EPOCHREALTIME : 0) }")"; }

# read_start ACTION sets start_seconds.
read_start() {
	start_seconds=$(rangefill sql -e "SELECT unix_seconds FROM measurement.starts WHERE action = '$1'" 2>/dev/null | tail -n +2) && [[ -n $start_seconds ]] || { sleep 1 && return 1; }
}

# sample_binlog_lag SECONDS prints Unix milliseconds and the lag in seconds.
sample_binlog_lag() {
	local end_seconds=$((EPOCHSECONDS + $1)) lag_seconds
	while ((EPOCHSECONDS < end_seconds)); do
		lag_seconds=$(rangefill binlog status --json | awk '/"lag_seconds"/ { print $2 + 0 }')
		echo "$(get_unix_milliseconds) $lag_seconds"
		sleep 0.2
	done
}

perform_action() {
	local argument=${1#*:}
	case $1 in
	before:* | baseline:*) record_interval "${1%:*}" sleep "$argument" ;;
	baseline) record_interval baseline sleep "$(awk '$1 == "build" { seconds = ($3 - $2) / 1000 } END { print seconds }' "$OUTPUT_DIRECTORY/intervals")" ;;
	build:*)
		record_interval build timeout "$argument" rangefill sql -e 'CREATE INDEX idx ON shop.orders (customer_id, created_at)'
		rangefill job show --json >"$OUTPUT_DIRECTORY/job-$(wc -l <"$OUTPUT_DIRECTORY/intervals").json"
		;;
	verify) record_interval verify timeout 120 rangefill index verify shop.orders idx ;;
	drop) record_interval drop timeout 60 rangefill sql -e 'DROP INDEX idx ON shop.orders' ;;
	churn:*)
		stop_process churn
		[[ $argument == 0 ]] || start_process churn rangefill churn --rate "$argument"
		;;
	sleep:*) sleep "$argument" ;;
	binlog:*) rangefill binlog "$argument" ;;
	lag:*) sample_binlog_lag "$argument" >>"$OUTPUT_DIRECTORY/binlog-lags" 2>&1 </dev/null & ;;
	sql:*) rangefill sql -e "$argument" ;;
	faults:* | profile:*) announce_start "$1" ;;
	*) echo "unknown action=$1" >&2 && return 2 ;;
	esac
}

has_metric() { grep -q "^$2 1" <<<"$(fetch_page "$1" /metrics)"; }

log_fault() { echo "$(get_unix_milliseconds) $host $1" >>"$OUTPUT_DIRECTORY/faults"; }

# interrupt_node DESCRIPTION ROLE SLOT DOWNTIME_SECONDS
interrupt_node() {
	log_fault "$1"
	stop_process "node-$3" KILL
	sleep "$4"
	start_node_again "$2" "$3"
}

# inject_faults ROUND. All affected stores are in one zone, so every range keeps its quorum.
inject_faults() {
	local first_victim=$((first_store + 6 * $1)) worker_slot=0
	[[ $role != store ]] || worker_slot=$local_worker_slot
	if ((MACHINE_INDEX == first_victim)); then
		sleep_until $((start_seconds + store_destruction_delay))
		log_fault "store destroyed"
		stop_process node-0 KILL
		rm -rf "$WORK_DIRECTORY/data-0"
	elif ((MACHINE_INDEX == first_victim + 3)); then
		sleep_until $((start_seconds + store_kill_delay))
		interrupt_node "store killed" store 0 20
	elif [[ $role == meta ]]; then
		sleep_until $((start_seconds + meta_kill_delay - 1))
		has_metric 0 rangefill_meta_is_leader || return 0
		sleep_until $((start_seconds + meta_kill_delay))
		interrupt_node "meta leader killed" meta 0 20
	elif is_owner; then
		sleep_until $((start_seconds + owner_kill_delay))
		interrupt_node "owner killed" worker $worker_slot 10
	fi
}

pause_worker() {
	sleep_until $((start_seconds + worker_pause_delay))
	[[ -f $WORK_DIRECTORY/node-0.pid ]] || return 0
	log_fault "worker paused"
	kill -STOP "$(<"$WORK_DIRECTORY/node-0.pid")" && sleep 40 && kill -CONT "$(<"$WORK_DIRECTORY/node-0.pid")"
}

is_owner() {
	case $role in
	worker) has_metric 0 rangefill_owner_is_elected ;;
	store) has_metric $local_worker_slot rangefill_owner_is_elected ;;
	*) return 1 ;;
	esac
}

record_profiles() {
	local slot
	sleep_until $((start_seconds + 2))
	for slot in 0 $local_worker_slot; do fetch_page "$slot" '/debug/pprof/profile?seconds=20' >"$OUTPUT_DIRECTORY/$1-$slot.pprof" & done
	wait
}

# follow_action ACTION performs this machine's part. Only the machines that have one read the starting time.
follow_action() {
	local argument=${1#*:} start_seconds
	case $1 in
	faults:*)
		local first_victim=$((first_store + 6 * argument)) paused_machine=$((first_gateway - 1 - argument))
		[[ $role == meta ]] || ((MACHINE_INDEX == first_victim || MACHINE_INDEX == first_victim + 3 || MACHINE_INDEX == paused_machine)) || is_owner || return 0
		wait_until 300 read_start "$1"
		((MACHINE_INDEX != paused_machine)) || pause_worker &
		inject_faults "$argument"
		;;
	profile:*)
		((MACHINE_INDEX < first_store || MACHINE_INDEX == first_worker - 1 || MACHINE_INDEX == first_worker || MACHINE_INDEX == first_gateway)) || return 0
		wait_until 300 read_start "$1"
		record_profiles "$argument"
		;;
	esac
}

# run_actions ACTION... accepts one round of faults, since the owner is found beforehand.
run_actions() {
	local action
	for action; do follow_action "$action" >>"$WORK_DIRECTORY/actions.log" 2>&1 </dev/null & done
	((MACHINE_INDEX == 0)) || return 0
	for action; do perform_action "$action"; done
}
