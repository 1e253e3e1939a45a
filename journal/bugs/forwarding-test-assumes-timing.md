# A test of forwarding assumed that a hot row stays marked

**Found by** a run of `TestForwardedStatementsKeepTheirSession` on a loaded machine, whose error was not captured. With six runs on two cores, one step had the right affected row count and was not forwarded.
Two other failures under that load were timeouts during the setup.

**Cause.** The test required a statement to be forwarded because the previous one was. Forwarding is a hint: the row's mark expires after 2 s, the home can clear it, and a home whose probe
is 150 ms old is avoided. A pause of 2.1 s before the statement gives the same failure.

The test's wait for a new mark could also time out. It used one writer, which gets the row lock in turn at the leader and so never marks the row.
That showed in 5 of 5 runs of a first fix that only repeated the step.

**Fix.** Eight concurrent writers restore the mark. A step that ran locally is checked, undone and repeated. Each step must still pass once as a forwarded statement, and one that must stay local fails at its first forwarding.
