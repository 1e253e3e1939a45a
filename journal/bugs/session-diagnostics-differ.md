# Session functions and diagnostics differed from MySQL's

- **Found by** the model's [review of the gateway](../review-of-gateway.md), and the independent model tester of limits.

| Symptom | Fix |
|---|---|
| `USER()` had the account's host. | It has the client's address. A statement that calls it is not forwarded. |
| `SHOW WARNINGS` omitted the last error. | The error replaces the statement's warnings; MySQL keeps both. |
| `CREATE DATABASE` reported no affected row. | It reports 1. |
| A redundant index gave no warning. | Warning 1831. |
| A failed unique build quoted 10 values to an account without `SELECT`. | It quotes one. |
| Savepoint names, and substrings in variables, held uncharged memory. | A name has at most 64 characters, and a variable holds a copy. |

- **Test.** `TestGateway/session_diagnostics`; the copy has none.
- **Not changed.** An open session of a dropped account gets the grants of a new account of that name, as in MySQL.
  `SELECT` on `rangefill.jobs` is a grant of its own, and shows all jobs. Accounts that 22dcf4d damaged cannot be repaired:
  it stored no trace of an ignored `REVOKE` or `ACCOUNT LOCK`, and an emptied password equals an intended one.
  In a forwarded statement, a default that calls `USER()` has the account's host.
