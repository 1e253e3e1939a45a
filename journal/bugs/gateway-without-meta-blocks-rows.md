# A gateway that was cut from meta blocked hot rows

- **Found by** an independent model tester's increments under gateway faults, as a lead. 23a1ea9f has it too.
- **Symptom.** Writes of hot rows through healthy gateways took 3 to 5 s each, for 15 s after another gateway had lost meta (measured).
- **Cause.** That gateway still reached the stores. Each of its statements took a row lock, and held it until its wait for a timestamp or the lock's lease ended. Then the next one took it.
- **Fix.** A client that has waited 1 s for the oracle requests no row lock until it has a timestamp. Row locks guarantee nothing, so no rule of the commit changes.
- **Result.** In the same run, the slow writes end 4 s after the cut. They wait for the locks from before it, and for a home that they then abandon.
- **Remains.** Locks that are held or queued at the cut each last up to 5 s. A link that admits single requests keeps the gateway registered, and so a home: its senders then wait 2 s in every 7, and up to 5 s after a timestamp has passed.
- **Wrong guess.** The tester's filter was such a link, because it missed new connections for 30 ms, and the fix at first seemed to have little effect.
- **Cost.** One more request to the oracle for each statement that begins to lock during an outage of meta.
- **Test.** `gateway_without_meta_blocks_rows` and `TestClientWithoutOracleRequestsNoRowLock`.
