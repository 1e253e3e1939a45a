# The names of a view were resolved again, to other columns and databases

**Found by** independent model testers: `view_loses_filter_after_column_change`, `view_rebinds_dropped_column`, `view_rebinds_removed_column`, `restored_view_reads_source_database`, `dump_changes_view`, `restore_client_interprets_view_text` and `dump_of_nested_views_does_not_restore`.

**Symptom.** After a column was renamed or dropped, a view's filter named the outer table, and the view showed every tenant's rows. A restored view read the live database, had other rows, or ran its lines as commands of the restoring client. A dump of nested views did not restore.

**Cause.** The descriptor held the query as written. It hid later columns, but did not notice missing ones, and a dump had only the text. `CREATE VIEW` checked types against a dump's placeholders.

**Fix.** [One canonical text](../canonical-view-text.md), which is also derived for the views of 23a1ea9f.

**Test.** The scripts; `TestViewsSurviveColumnChanges`, for new and old descriptors and their dumps; `TestViewsKeepMeaningOfQueries`; `released_views_become_safe`, on a data directory of 23a1ea9f.

**What failed.** The first printer rejected `SUBSTRING(a FROM 1 FOR 2)`, which no generated query had; an independent model tester found it too (`view_with_substring_from_is_refused`). `TestFormatQueryPrintsEveryForm` lists the grammar's special forms.

**Cost.** `SHOW CREATE VIEW` no longer has the written spelling. Each use walks the view's tree once more. A dump that 23a1ea9f wrote keeps its text.
