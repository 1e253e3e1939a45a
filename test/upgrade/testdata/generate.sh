#!/usr/bin/env bash
# Writes RELEASE.tar.zst: a cluster directory of that release, killed in the middle of a build, with the
# release's answers to queries.sql.
# Usage: generate.sh RELEASE [BINARY]
# BINARY is RELEASE with the build tag faultinject, whose hooks pause it at chosen points and change no
# format. The default builds it from the repository's history.
set -euo pipefail
cd "$(dirname "$0")"
release=$1
work_directory=$(mktemp -d)
binary=${2:-$work_directory/rangefill}
export RANGEFILL_DIR=$work_directory/cluster
trap '"$binary" cluster stop >/dev/null; rm -rf "$work_directory"' EXIT
if (($# == 1)); then
  git -C ../../.. archive --prefix=source/ "$release" | tar -x -C "$work_directory"
  CGO_ENABLED=0 go build -C "$work_directory/source" -tags gms_pure_go,faultinject -o "$binary" ./cmd/rangefill
fi

# etcd stores its members' addresses, so the ports are fixed. Local clusters choose theirs from 10000 up.
names=(meta-1 meta-2 meta-3 store-1 store-2 store-3 worker-1 gateway-1)
declare -A http_ports
nodes=
for index in "${!names[@]}"; do
  name=${names[index]} port=$((9722 + 2 * index))
  http_ports[$name]=$((port + 1))
  nodes+="${nodes:+,}{\"name\": \"$name\", \"role\": \"${name%-*}\", \"address\": \"127.0.0.1:$port\", \"http_address\": \"127.0.0.1:$((port + 1))\"}"
done
mkdir -p "$RANGEFILL_DIR/expected"
echo "{\"last_numbers\": {\"meta\": 3, \"store\": 3, \"worker\": 1, \"gateway\": 1}, \"core_count\": 4, \"nodes\": [$nodes]}" >"$RANGEFILL_DIR/cluster.json"
"$binary" certs create --certs-dir "$RANGEFILL_DIR/certs"

run_sql() { "$binary" sql -e "$1"; }
send_request() { curl --silent --fail --noproxy '*' --user "root:$(cat "$RANGEFILL_DIR/certs/root.password")" "http://127.0.0.1:${http_ports[$1]}/faults/$2" "${@:3}"; }
make_pause() { echo "{\"point\": \"$1\", \"action\": \"pause\", \"skip_count\": $2, \"max_count\": ${3:-0}}"; }
set_triggers() { send_request "$1" triggers --request PUT --data "[$2]"; }
wait_for_pause() {
  for _ in {1..600}; do
    if send_request "$1" points | grep -q "\"$2\":{[^}]*\"action_count\":[1-9]"; then return; fi
    sleep 0.05
  done
  echo "$1 has not reached $2" >&2
  return 1
}

RANGEFILL_GC_RETENTION=1s RANGEFILL_SUBTASK_ROWS=300 RANGEFILL_CHECKPOINT_ROWS=100 "$binary" cluster start --lease-ttl 3s
"$binary" workload init --rows 600 --ranges 3 --row-bytes 700 --padding-columns 3 --seed 1
"$binary" sql <schema.sql
[[ $release != 3bddb47 ]] || run_sql 'CREATE TABLE app.staged (id INT PRIMARY KEY, amount INT, KEY by_amount (amount)); INSERT INTO app.staged VALUES (1, 1)'
for id in {1..200}; do echo "$id,item $((id % 7)),$id.25,2021-03-$((10 + id % 19)),0.$id,$(printf "%0300d" "$id")"; done >"$work_directory/rows.csv"
query_files=(queries.sql)
if [[ $release == 23a1ea9f || $release == d859ed1e ]]; then
  "$binary" sql <format_6_schema.sql
  "$binary" backup retain --table features.altered --for 720h
  query_files+=(format_6_queries.sql)
fi
"$binary" import --table app.imported --decimal-separator . "$work_directory/rows.csv"
sleep 15 # Garbage collection compacts the delta of app.types into base.
"$binary" range split --table app.imported --count 2
run_sql "UPDATE shop.orders SET customer_id = customer_id + 1 WHERE id % 40 = 0; DELETE FROM shop.orders WHERE id % 97 = 0;
  UPDATE app.types SET name = CONCAT(name, '!'), big = -big WHERE id % 50 = 0; DELETE FROM app.types WHERE id % 71 = 0;
  UPDATE app.imported SET name = 'item 3' WHERE id = 1; DELETE FROM app.imported WHERE id = 3"
line_number=0
while read -r query; do
  line_number=$((line_number + 1))
  run_sql "$query" | sha256sum | cut -d' ' -f1 >"$RANGEFILL_DIR/expected/$line_number"
done < <(cat "${query_files[@]}")

# One build has ingested without a checkpoint. The other has checkpointed some of its runs.
set_triggers worker-1 "$(make_pause worker.ingest.before_checkpoint 0), $(make_pause worker.scan.before_checkpoint 3)"
run_sql 'CREATE UNIQUE INDEX interrupted_in_ingest ON app.customers (credit, email)' 2>/dev/null &
wait_for_pause worker-1 worker.ingest.before_checkpoint
run_sql 'CREATE INDEX interrupted_in_scan ON shop.orders (amount_cents, padding_1, padding_2)' 2>/dev/null &
wait_for_pause worker-1 worker.scan.before_checkpoint

# A rewrite has published its target, which a later write has maintained.
if [[ $release == 23a1ea9f || $release == d859ed1e ]]; then
  run_sql 'ALTER TABLE features.interrupted MODIFY amount VARCHAR(20)' 2>/dev/null &
  until run_sql "SELECT phase FROM rangefill.jobs WHERE kind = 'table_change' AND state = 'running'" | grep -q scan; do sleep 0.1; done
  run_sql 'INSERT INTO features.interrupted VALUES (0, 77)'
fi

# Transaction 1 has committed its primary key only. Transaction 2 has only taken locks.
make_transfer() { echo "BEGIN; INSERT INTO app.debits VALUES ($1, -5); INSERT INTO app.credits VALUES ($1, 5); COMMIT"; }
run_sql "INSERT INTO app.recent VALUES (1, 'applied')"
staging_pause=
[[ $release != 3bddb47 ]] || staging_pause=", $(make_pause txn.after_staging 0)"
set_triggers gateway-1 "$(make_pause txn.before_commit_primary 0 1), $(make_pause txn.before_resolve_secondaries 0)$staging_pause"
run_sql "$(make_transfer 2)" 2>/dev/null &
wait_for_pause gateway-1 txn.before_commit_primary
run_sql "$(make_transfer 1)" 2>/dev/null &
wait_for_pause gateway-1 txn.before_resolve_secondaries

# A parallel commit has staged all its locks, and nothing has recorded its outcome.
if [[ -n $staging_pause ]]; then
  run_sql 'INSERT INTO app.staged VALUES (2, 5)' 2>/dev/null &
  wait_for_pause gateway-1 txn.after_staging
fi

# SIGKILL discards what Pebble has buffered since its last sync, which is repeated every 500 ms.
run_sql "INSERT INTO app.recent VALUES (2, 'only in the Raft log')"
awk 1 "$RANGEFILL_DIR"/run/*.pid | xargs kill -KILL
wait
sleep 1
grep -rq 'only in the Raft log' "$RANGEFILL_DIR"/data/store-*/store/journal
if grep -rl 'only in the Raft log' "$RANGEFILL_DIR"/data/store-*/store/pebble; then
  echo "Pebble was synced after the last write; run the script again" >&2
  exit 1
fi

tar -c -C "$RANGEFILL_DIR" --sort=name --owner=0 --group=0 --numeric-owner cluster.json data expected | zstd -19 --long >"$release.tar.zst"
