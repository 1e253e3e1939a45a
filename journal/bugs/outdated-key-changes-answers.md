# A text key of the first encoding changed answers

**Found by** the independent model tester of SQL answers: `outdated_key_changes_answers`.

| Symptom | Cause | Fix |
|---|---|---|
| `UNIQUE (name(4))` admitted `'Ann'` beside `'Ann Lee'`. | The search for other spellings looked for the whole value. A stored prefix keeps inner spaces and omits ignorable characters, so equal prefixes have encodings of different lengths. | `SearchDuplicates` returns every encoding that starts with a spelling of the prefix. |
| An upsert of `'㎏'` beside `'kg'` updated the row that a later key found. | Other spellings were searched only for the values that the statement had written, and only in its final state. | `spellingLog` also records the rows that a later key rejected. Another spelling in the table, in an earlier row of the statement or in a row that it changes is error 1235. |
| `LIKE 'Ann<U+00A0>%'` missed `'Ann '`. | The encoding omits trailing spaces, and the bound did not omit other characters of that weight. | `GetPrefixBounds` trims them. |

**Test.** `TestOutdatedKeysFindOtherSpellings`.

**Cost.** Writing a value that is shorter than an outdated unique prefix reads every row whose value starts with it, and the whole table for an empty one. Rebuilding the index ends that.
