# A missing format marker needed an operator

**Found by** the independent model tester of stores (`missing_format_marker_needs_operator`), as a remainder of
[the replacement of unusable databases](damaged-databases-need-operator.md). A lost store without `pebble/marker.format-version.*` exited at every start.

**Cause.** Pebble reports data without that marker as `ErrDBNotPristine`, which `isDatabaseDamageError` did not list.

**Fix.** It is listed.

**Test.** `TestMissingFormatMarkerMakesDatabaseUnusable`.
