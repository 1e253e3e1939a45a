# A parameter lost characters after `SET NAMES`

**Found by** an independent model tester: `prepared_parameter_loses_characters`. A regression of [an earlier fix](prepared-statement-takes-later-collation.md), in no release.

**Symptom.** A statement that was prepared under `latin1` and executed under `utf8mb4` stored `???` for Cyrillic text, and deleted the row whose key was `?`. Under `utf8mb3`, a variable with an emoji was error 1366.

**Cause.** Every text parameter got the collation of the prepare, and with it a character set that did not hold the text.

**Fix.** It gets that collation only if its bytes stay the same. Otherwise it keeps that of the connection or of its variable.

**Test.** The script.
