# `KILL QUERY` through another gateway cancelled another client's statement

- **Found by** the independent model tester of admitted limits (`kill_query_stops_other_client`).
- **Symptom.** A driver's cancellation reached the other gateway, and ended an unrelated `CREATE INDEX`.
- **Cause.** Every gateway counted its connections from 1.
- **Fix.** Gateways reserve blocks of 4,096 ids from one etcd counter. A `KILL` for another gateway fails with 1094.
- **Rejected.** A leased gateway number in the high bits can pass to another gateway during a pause.
- **Test.** `TestSessionsDoNotHarmEachOther/connection_ids`.
- **Cost.** Without a meta quorum, a gateway refuses logins once its block is used up. Ids repeat after 2^31, or after
  a return to an old copy of meta. `KILL` is not forwarded.
