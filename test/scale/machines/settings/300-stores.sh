# 12 billion rows on 300 stores. Meta's and the stores' machines have 8 cores, and the others 4.
STORE_MACHINE_COUNT=150 STORES_PER_MACHINE=2 STORE_THREAD_COUNT=4
WORKER_MACHINE_COUNT=60 WORKERS_PER_MACHINE=1 GATEWAY_COUNT=40
WORKER_FLAGS=(--memory-bytes 4GiB) LOCAL_WORKER_FLAGS=(--memory-bytes 4GiB)
INIT_FLAGS=(--rows 12000000000 --ranges 400000 --key-shards 256 --seed "${SEED:?}")
