# `verify-rows` named valid rows, and their export did not load

Found by an independent model tester: `valid_rows_are_called_invalid`.

**Symptom.** 999999.99 in a `FLOAT(8,2)`, and a row for which a `CHECK` warns, counted as invalid. The exported `INSERT` of that float, and of an empty `ENUM` value, failed.

**Cause.** Single precision rounds the type's limit out of its range. The verification evaluated a `CHECK` strictly, and the export always set a strict `sql_mode`.

**Fix.** The rounded limit is valid, and is exported as the limit. Only a false `CHECK` or an error is a violation. The export leaves the strict mode for one statement if a valid row has an empty `ENUM` value.

**Limit.** A foreign key whose parent table is absent is named even if all its values are NULL.

**Tests.** The script, and `TestRowValidatorNamesOnlyValuesOfWiderType`.
