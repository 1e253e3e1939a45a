# The staging timeout repeated every slow commit

- **Found by** an independent model tester: `staging_timeout_multiplies_latency`.
- **Symptom.** Once prewrites took over 250 ms, each indexed insert was staged, rolled back and repeated, in 1,113 ms instead of 290.
- **Cause.** The timeout followed only the round trip to meta.
- **Fix.** It doubles after an expiry, up to 2 s, and fast stagings shrink it. No guarantee depends on it.
- **Test.** The script, in which the insert now takes 291 ms (measured).
- **Cost.** After slow commits, an outage of an index can keep a staged row unreadable for up to 2 s.
