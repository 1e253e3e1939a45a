# Import stored rows for which a CHECK constraint warns

- **Found by** the independent model tester of SQL fixes (`import_differs_from_insert`).
- **Symptom.** 0 passed `CHECK (100 / c <= 10)`, and `12x` passed `CHECK (CAST(c AS UNSIGNED) > 0)`. The YEAR `00` became 0000, where INSERT stores 2000.
- **Cause.** Constraints were evaluated like index expressions, which discard warnings. A YEAR was read as a number.
- **Fix.** Constraints are evaluated in strict mode. The years `0` and `00` are errors, because a numeric export writes the zero year in that way.
- **Not changed.** A 0 in an AUTO_INCREMENT column stays 0, as in the restore of a dump. Generating an id would break the references to an
  exported row, and an error would leave no way to import it. [A flag](import-keeps-zero-id.md) later solved that.
- **Tests.** `TestWarningInCheckIsRejected`, `TestAmbiguousZeroYearIsRejected`.
- **Cost.** A file must spell the zero year as `0000`.
