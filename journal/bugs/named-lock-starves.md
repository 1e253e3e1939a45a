# A waiter for a named lock could starve

- **Found by** a model's load test of `GET_LOCK`.
- **Symptom.** With 300 sessions on one name, some waited for 100 s.
- **Cause.** A release woke all waiters, which then raced.
- **Fix.** Each waiter has a key under its lease, and watches only its predecessor. A call at its timeout still takes a free lock, since the waiters may be dead.
- **Test.** `TestWaitersAcquireInArrivalOrder`. With 300 sessions for 15 s, the longest wait fell from 28 to 17 s, at 560 and 580 acquisitions (one run each, on a busy host).
- **Cost.** A wait takes one more write to meta, and a timeout another. The waiters of a dead gateway delay their successors for up to 10 s.
