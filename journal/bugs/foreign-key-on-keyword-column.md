# A foreign key on a column named `position` is a syntax error (open)

- **Found by** an independent model tester: `foreign_key_on_keyword_column_is_refused`.
- **Symptom.** `FOREIGN KEY (position)` is error 1064, and MySQL 8.4 accepts it. A quoted name works, so dumps are not affected.
- **Cause.** Not traced. The parser's column list probably lacks that non-reserved keyword. No fix was attempted.
