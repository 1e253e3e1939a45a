#!/bin/bash
# Prints the index advice for a third-party workload: with its own indexes, without some of them, and after the advice is applied.
# Usage: run.sh BINARY NEW_CLUSTER_DIRECTORY tpcc|ch|sysbench|django. It needs jq, and go-tpc, sysbench or Django on the PATH.
set -euo pipefail
binary=$1 workload=$3 script_directory=$(dirname "$(realpath "$0")")
export RANGEFILL_DIR=$2
trap '"$binary" cluster stop >/dev/null' EXIT
"$binary" cluster start --gateways 2 >/dev/null
port=$("$binary" cluster status --json | jq -r '.sql_addresses[0] | split(":")[1]')
password=$(<"$RANGEFILL_DIR/certs/root.password")

run_sql() { "$binary" sql -e "$1"; }
run_go_tpc() { go-tpc --port "$port" --password "$password" --db app --warehouses 1 "$@"; }
run_sysbench() { sysbench --mysql-host=127.0.0.1 --mysql-port="$port" --mysql-user=root --mysql-password="$password" --mysql-db=app --table-size=200000 "$@"; }

case $workload in
tpcc)
	load_tables() { run_go_tpc tpcc prepare --no-check --threads 4; }
	run_traffic() { run_go_tpc tpcc run --threads 2 --time 10s | grep ^tpmC; }
	drop_statements='DROP INDEX idx_customer ON app.customer; DROP INDEX idx_order ON app.orders'
	;;
ch)
	load_tables() { run_go_tpc tpcc prepare --no-check --threads 4 && run_go_tpc ch prepare; }
	run_traffic() { run_go_tpc ch run --threads 0 --acThreads 1 --count 22 >/dev/null; }
	drop_statements='DROP INDEX idx_order ON app.orders'
	;;
sysbench)
	load_tables() { run_sysbench oltp_read_write prepare; }
	run_traffic() {
		for name in oltp_read_write select_random_points select_random_ranges; do
			run_sysbench --threads=2 --time=3 "$name" run | grep transactions:
		done
	}
	drop_statements='DROP INDEX k_1 ON app.sbtest1'
	;;
django)
	export DATABASE_HOST=127.0.0.1 DATABASE_PORT=$port DATABASE_SOCKET='' DATABASE_PASSWORD=$password DATABASE_NAME=app
	export DJANGO_SETTINGS_MODULE=settings PYTHONPATH=$script_directory/../frameworks/testdata/django PYTHONDONTWRITEBYTECODE=1
	load_tables() { python "$script_directory/django_contrib.py" load; }
	run_traffic() { python "$script_directory/django_contrib.py" run; }
	drop_statements='DROP INDEX username ON app.auth_user; DROP INDEX django_session_expire_date_a5c62663 ON app.django_session;
		DROP INDEX django_flatpage_url_41612362 ON app.django_flatpage'
	;;
esac

run_sql 'CREATE DATABASE app'
load_tables >/dev/null
echo '== With all indexes' && run_traffic && "$binary" index advise
run_sql "$drop_statements"
echo '== After the drops' && run_traffic && "$binary" index advise
run_sql "$("$binary" index advise)"
echo '== After the advice' && run_traffic && "$binary" index advise
