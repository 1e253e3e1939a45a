# The proportions of 300-stores.sh, with enough stores for stripes.
STORE_MACHINE_COUNT=24 STORES_PER_MACHINE=2 STORE_THREAD_COUNT=4
WORKER_MACHINE_COUNT=10 WORKERS_PER_MACHINE=1 GATEWAY_COUNT=6
WORKER_FLAGS=(--memory-bytes 4GiB) LOCAL_WORKER_FLAGS=(--memory-bytes 4GiB)
INIT_FLAGS=(--rows 1920000000 --ranges 64000 --key-shards 64 --seed "${SEED:?}")
