# The recovery of meta missed damage, or kept damaged records

Found by the independent model tester of [the repair](dropped-counter-reissues-range-ids.md). Each case damages the only surviving meta node before `recover-meta`.

| Find | Symptom and cause | Fix | Test |
|---|---|---|---|
| `old_format_page_header_hides_tables` | One bit in a page's count hid a table in a file of format 2 or 3. The file counted as complete, and the upgrade took the absent record for a drop, so the stores deleted the rows. | The elements' offsets give the count without checksums too, and the stores wait for `accept-old-meta`. After any recovery, the upgrade infers no drop from an absent record. | `TestSalvageWithoutDigestKeepsRecordsAfterBitFlipInPageHeader`, `TestRecoveredFormatWithoutTombstonesDropsNoKeyspace` |
| `lost_adoption_deletes_listed_table` | A lost deletion revived the tombstone of a table's keyspace, and the stores deleted the rows. | The acceptance of lost records deletes all tombstones before it admits a store. | `TestAcceptanceDeletesTombstonesOnlyAfterLostRecords` |
| `flipped_offset_selects_other_record` | One bit made an offset select another record of the same length, which matched its own checksum. | The end of the previous record takes precedence over the stored offset. | `TestSalvageCorrectsOffsetThatSelectsAnotherRecord` |
| `damaged_value_blocks_acceptance`, `damaged_definition_blocks_acceptance` | An undecodable value was kept, so no leader loaded, or `accept-old-meta` did not return. The second was a regression of the repair. | A put with a wrong checksum is dropped. | `TestSalvageKeepsNoDamagedValueOrExpiredKey` |
| `damaged_old_version_creates_key` | A replaced version with a damaged name became a current key, so the stores refused a complete survivor. Also a regression. | The same | The same |
| `lost_deletion_revives_leased_key` | A revived lock or owner key had no lease, and never expired. | The recovery deletes such keys. | The same |
| `lost_definition_blocks_table_name` | A name without a definition could not be used again, and a definition without a name was listed but unreadable. | `accept-old-meta` matches the names to the definitions. | `TestRepairNamesFollowsDefinitions`, `TestAcceptanceRestoresLostTableName` |

**Rejected by reading.** Deleting every key without a lease: a keyspace's record has its creator's lease until a table adopts it, so a lost adoption would remove the record of a live table.
Keeping a damaged value that has no earlier version: after a compaction most values have none, and one of them can block the whole cluster.

**Cost.** A definition with several damaged bits is now reverted or lost even if it could be decoded; its rows stay as orphaned data. After accepted lost records, or a recovery
before the upgrade from format 2 or 3, keyspaces whose drop a store had not finished stay until `cluster delete-orphaned-data`.

**Limit.** Formats 2 and 3 have neither checksums nor a digest, so damage that keeps a file's structure valid is not noticed there.

**Not reproduced.** The tester saw the other meta nodes exit with "removed or replaced" after a second survivor was recovered. One run of that script with these fixes passed.
