# Brief faults of S3 ended or hung jobs

Independent model testers found three.

| Fault | Result | Cause | Fix |
|---|---|---|---|
| An outage of 12 s at the start | An import, a backup and a restore rolled back. | The first step made every error final, and the library retries for only 4 s. | That step repeats an `ErrUnavailable` for 3 minutes. |
| A response that stalls | `backup verify` hung. | No timeout applied to a body. | A connection that transfers nothing for a minute, the library's timeout for a header, fails, which also covers listings and uploads. The reader of a backup resumes at its offset. |
| A `credential_process` that fails for 5 s | The import rolled back with "permission denied". | The chain of providers drops the error and sends an anonymous request. | A refusal is transient for a minute after the profile's process has failed, or after a profile that has worked yields nothing. |

Reads stay anonymous while the profile fails, so that a public bucket remains readable; [writes do not](s3-write-without-credentials.md). A worker that never had credentials still fails at once.

**Cost.** A job with a wrong endpoint fails after 3 minutes instead of 4 s.

**Tests.** `TestStalledResponseTimesOut`, `TestLossOfCredentialsIsRetried`, `short_s3_outage_fails_starting_jobs`, `stalled_s3_response_hangs_verify`, `credential_outage_rolls_import_back`.
