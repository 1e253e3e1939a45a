# A restore changed values of 22dcf4d, and equal members

**Found by** the independent model tester of the operator's tools.

| Reproduction | Symptom and cause | Fix |
|---|---|---|
| `dump_changes_upgraded_values` | 22dcf4d stored any UTF-8 in a latin1 column, infinities, the year 0 and documents deeper than 100. Assignments are stricter now, so a restore stored `?` or failed. | A session with the settings of a dump (`sql_mode` is exactly `NO_AUTO_VALUE_ON_ZERO`, and `@OLD_TIME_ZONE` is set) stores them unchanged. A function of an infinity is error 1690. |
| `dump_merges_enum_members` | The engine's check for duplicates knows no expansions, and accepted `ENUM('Maße', 'Masse')`. An assignment chose the first equal member. | Error 1291 in strict mode, so a dump still loads. An assignment prefers the identical member, and a key is not searched for an ambiguous one. |

Failing the dump instead would leave such a table without a backup.

**Test.** `TestGateway/restored_values`. **Cost.** Under those two settings, such values are stored where MySQL would change or reject them. No dump of MySQL has text outside its column's character set.
