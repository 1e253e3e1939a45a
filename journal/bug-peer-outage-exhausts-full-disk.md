# A peer's outage uses up the last bytes of a full disk

- **Found by** the independent model tester of the fixes for full disks (`peer_outage_exhausts_full_disk`). **Open; no fix was tried.**
- **Symptom.** A follower stops at about 25 MiB free. After another store was down for 8 s it has none, `DROP TABLE` frees
  nothing on it, and it does not become ready after a restart. No data is lost. 3bddb47 stalls without the outage.
- **Cause, by reading.** Once a peer is dead, `shouldWithholdEntries` releases the backlog of every range, up to 16 MiB each.
  Log entries, unlike snapshots for a quorum, have no minimum of free space.
- **Test.** The reproduction in `test/knownbugs`.
