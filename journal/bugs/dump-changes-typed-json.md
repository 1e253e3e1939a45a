# A dump changed the types inside JSON, and empty members

**Found by** the independent model testers of dumps: `dump_changes_typed_json`.

**Symptom.** A restore turned the `DECIMAL` 12345678901234567890.12 in a document into a `DOUBLE`, and a date into a string. A document that was only such a `DECIMAL` stopped the restore.
A `SET` with the member `''` lost it, and the error value of an `ENUM` became that member.

**Cause.** A dump is the text of each value, and those texts are ambiguous. MySQL's own dump has the same loss. The dump program quotes the value, so it cannot be an expression.

**Fix.** The dump's query gets a text that an assignment converts back exactly.

- A document with such an element is followed by white space: a prefix of 16 bytes, then 3 spaces or tabs for the type of each number and string (`json_annotation.go`). The text is still JSON with the same meaning
  for MySQL and earlier releases. A suffix that does not fit its document is an error.
- An ambiguous `ENUM` or `SET` is printed as its number, with leading zeros if a member has the same digits.
- A stored document keeps whether an integer is signed, as `E5` or `E6` after digits that alone would be read as the other type.

Only `SELECT /*!40001 SQL_NO_CACHE */`, the spelling of `mysqldump` and `mariadb-dump`, selects these texts. A plain `SQL_NO_CACHE` gets MySQL's again.

**Rejected.** The stored form, such as `1.5E0`, is valid JSON that clients also send, and would load into MySQL with numbers for dates. Refusing the writes would refuse `JSON_OBJECT('price', price)`.

**Test.** `TestDump/typed_values`.

**Cost.** 16 bytes, and 3 for each number and string, in the dump of such a document.
