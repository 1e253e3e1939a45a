# Concurrent imports of compressed files nearly stopped

- **Found by** an independent model tester (`concurrent_compressed_imports_stall`).
- **Symptom.** With more jobs than slots, the rate fell to 800 rows/s, and each file was fetched 14 times.
- **Cause.** A claim yielded at every checkpoint, and the next decoded the file from its first byte. Once that took a second, the checkpoint was due after 32 KiB.
- **Fix.** The time to the first row does not count towards the checkpoint, and the claim then works four times as long before it yields to another job. Checkpoints keep their interval.
- **Result.** The script scans its rows in 31 s, and fetches each file 4.6 times (one run on a shared host).
- **Cost.** A job may wait for a slot for five times as long as another takes to decode up to its position.
