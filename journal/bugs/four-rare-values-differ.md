# Three rare forms have other values than in MySQL (open)

Each has a script whose expected values, and those of its control, pass on MySQL 8.4.2. No fix was written for any of them. A fourth, [the order of a later window](later-window-orders-by-instant.md), is fixed.

| Script | Found by | Cause | Obstacle |
|---|---|---|---|
| `returned_decimal_is_rounded_early` | A model, with [typed `JSON_VALUE`](typed-json-value-fails-restore.md) | MySQL rounds the result only to print or store it. Here it is rounded at once. | With an index on the expression, MySQL's `= 1.26` finds 1.255, and without it does not. Unrounded values would keep every query from using such an index. |
| `fractional_text_keeps_parameter_types` | A model, with random prepared expressions | `recordTypeMatch` ignores strings. MySQL prepares again if one has a fraction for an integer, and a quotient of the other parameters then has fewer digits. | The strings and positions that cause this were not measured. |
| `derived_json_choice_becomes_text` | An independent model tester | MySQL merges the derived table and converts the chosen JSON string to a number. Here its column probably holds the text with quotes, which converts to 0. | The cause is not confirmed. |
