# 30 billion rows on 1,000 stores. Meta's and the stores' machines have 8 cores, and the others 4.
STORE_MACHINE_COUNT=100 STORES_PER_MACHINE=10 STORE_THREAD_COUNT=2
WORKER_MACHINE_COUNT=50 WORKERS_PER_MACHINE=4 GATEWAY_COUNT=20
WORKER_FLAGS=(--memory-bytes 2GiB) LOCAL_WORKER_FLAGS=(--memory-bytes 4GiB)
INIT_FLAGS=(--rows 30000000000 --ranges 2000000 --key-shards 256 --seed "${SEED:?}")
