# An old `import` command hangs after `finalize-upgrade` (open)

- **Found by** an independent model tester. An `import` command of 23a1ea9f that ran during the finalization had not exited 20 s after its job had succeeded.
- **Cause.** The nodes then refuse its protocol versions, and its log shows that it retries the refusal.
- **No reply can end it.** That binary compares the versions in the TLS handshake itself, and retries every failed connection. It sends no request that a server could refuse for good.
  A server would have to claim a version that it must no longer accept, only for that program.
- **Upgrade step.** The changelog says to let old commands end first, and to kill one that still runs. Its job is not affected.
- **The same mistake in this release.** Its commands would have hung at the next upgrade. They now exit with the version error once a server accepts only later versions, since a finalization is never undone.
- **Tests.** `old_import_command_hangs_after_finalize`, an expected failure, and `TestCommandEndsOnceLaterUpgradeIsFinalized`.
