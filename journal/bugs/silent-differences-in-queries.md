# Seven queries differed from MySQL without an error

Found by the independent model tester of SQL answers. `TestGateway/silent_conversions` shows each.

| Reproduction | Symptom and cause | Fix |
|---|---|---|
| `group_concat_truncation_is_stored` | A strict write stored a truncated `GROUP_CONCAT`, whose warning bypassed strict mode | Error 1260 |
| `values_subquery_misses_earlier_rows` | A subquery in a later row of `VALUES` missed the earlier rows, because a statement does not read its own writes | Error 1235 |
| `recursive_column_converts_silently` | `'1/2'` became 1 in a recursive column; only string lengths were checked | A strict assignment, if the types differ |
| `filter_pushed_below_group_by` | `BINARY code = 'ab'` ran before the grouping and changed a sum | Only a comparison in the key's own order is pushed below a text or JSON key |
| `zero_date_is_not_null` | `WHERE d IS NULL` missed `0000-00-00` in a `NOT NULL` column | The planner adds the equality |
| `computed_date_text_read_as_time` | `ADDTIME` read the text of a computed date as a time | Error 1235 |
| `found_rows_is_overwritten` | `SET` overwrote `FOUND_ROWS()`, and `SELECT INTO` did not set it | Both follow MySQL |

Wrong guesses, corrected by MySQL 8.4:

- The zero date does not match every `IS NULL`. It matches only a conjunct of `WHERE`: not under `OR`, `NOT` or `IF`, and not
  in `ON` or `HAVING`. So the fix is in the planner, and no stored expression changes its value.
- With its default settings, MySQL pushes the filter below the grouping too. The expected answer is the one without that optimization.

The first fix pushed only a single comparison. The independent model tester of these fixes found that `BETWEEN`, `OR` and
`IS NULL` then scanned the whole table (`grouped_derived_filter_loses_index`); they are pushed again. `LIKE` is not, so that
reproduction still fails: under the default collation, `'ß'` and `'ss'` form one group, and only one is `LIKE 's%'`.

**Cost:** two rare forms are rejected, and other filters on a text key, such as `LIKE`, run after the grouping.
