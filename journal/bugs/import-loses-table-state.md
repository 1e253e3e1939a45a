# An import reset the counter, or failed after `backup retain`

Independent model testers found both.

- A file without rows set the next `AUTO_INCREMENT` value to 1, so ids were issued twice. The job passed 0, which means "reset" for `TRUNCATE`. It now passes at least 1.
- `backup retain` during an import counted as a schema change, and rolled it back at its end. The catalog now counts the retention as a policy, which it does not compare and takes from the current version.

**Tests.** `empty_import_resets_auto_increment`, `retention_change_rolls_import_back`.
