# An old `import` command hangs after `finalize-upgrade` (open)

- **Found by** an independent model tester. An `import` command of 23a1ea9f that ran during the finalization had not exited 20 s after its job had succeeded.
- **Cause.** The nodes then refuse its protocol versions, and its log shows that it retries the refusal.
- **No fix was attempted.** The retry loop is in the released binary, and the finalization must exclude that binary. Whether the current command also retries a refusal has not been checked.
  docs/deployment.md says to let old commands end first.
- **Test.** `old_import_command_hangs_after_finalize`, an expected failure.
