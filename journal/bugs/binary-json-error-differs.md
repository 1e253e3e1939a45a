# A binary string as JSON had another error than in MySQL

**Found by** the fuzzer, with seed 11000094. MySQL failed with 3144 for `JSON_LENGTH` of a `VARBINARY`, on a row that the cluster's plan did not evaluate.

**Cause.** MySQL raises that error for a value: an empty table or a NULL gives none. The fuzzer did not list it among those errors. Where the cluster did evaluate such a value, it failed with 3146.

**Fix.** The error is 3144. `results.txt` was generated again against MySQL. The fuzzer does not excuse that error, which would hide a wrongly accepted binary string, so that seed remains a false alarm.

**Test.** `TestGateway/json_types`.

Two other reports of the fuzzer are no bugs of the cluster:

- Seed 11000022 lost its connections, because MySQL took over 600 s for one statement and the gateway closed the idle transactions. MySQL also wrote 36 GB of temporary files, so run that seed only under `ulimit -f`.
- In seed 11001149, `NULL NOT IN (SELECT id FROM x WHERE id < NULL)` is true, as for any empty subquery. MySQL agrees for a stored table, and returns NULL for a materialized one.
