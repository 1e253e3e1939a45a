# A dump in utf8mb3 replaced characters

**Found by** a check of two testers' leads. With `--default-character-set=utf8`, the document `{"😀": 1, "😁": 2}` was restored as `{"?": 2}`, and the text `😀` as `?`, without an error.

The lead on latin1 `ENUM` members held only for a member outside latin1, which `CREATE TABLE` accepted. A latin1 dump restored its rows as the error value, and a binary one failed with an internal error.
Other members, `Ã©` included, were exact in utf8mb4, utf8mb3 and binary dumps.

**Cause.** A dump's values were converted to `character_set_results` like any result.

**Fix.** Such a dump escapes the characters of JSON outside ASCII. Text that would lose a character fails the dump with error 3854, which names the option. A new member outside its character set is error 1235; MySQL changes it to `?`.

**Test.** `TestDump/character_sets`.
