# The canonical text of a view

A view was stored as written and resolved again at each use and each restore. Seven reproductions showed that a name then came to mean something else ([bugs/view-names-are-resolved-again.md](bugs/view-names-are-resolved-again.md)).

| Option | Outcome |
|---|---|
| Record the resolved columns, and fail if one is missing | Not built. It repairs no dump. |
| Edit the tokens of the text, guided by the binder | Not built. The parser keeps no positions of names, and a keyword can be a column. |
| Have the binder report each resolution | Not built. It stops at the first error of types, so it cannot qualify a view over a dump's placeholder, or a stored view that is already invalid. It also skips a key that repeats an item. |
| A resolver of names alone (`query/view_names.go`), and a printer | Chosen. |

The resolver needs only the text and the column names in the descriptor, which format 6 already has. So it runs at every use and in `SHOW CREATE VIEW`, and gives a view of 23a1ea9f the meaning that it had when it was created.
It is idempotent, so the descriptor needs no flag, no migration and no new format. 23a1ea9f reads a canonical text as any other.

A table gets a new alias (`t_2`) if an enclosing query has its name. Otherwise `t.x` would resolve to the outer table once the inner one had lost `x`.

The price is a second implementation of the rules for names. Two checks guard it:

- `FormatQuery` parses what it has printed, and rejects the view unless the trees are equal. The parser's own printer drops quotes, escapes and directions in six places.
- `TestViewsKeepMeaningOfQueries` compares generated queries with their views. Once, it ran on 3,000 statements, and 2,175 queries of the engine's suites and the test scripts ran the same way (measured). Only functions of the session and the clock differed.

An alias inside an expression of `ORDER BY`, or inside an aggregate of `HAVING`, cannot be qualified. The view ignores a later column of that name, but its dump does not.

If that check fails for a stored view, `SHOW CREATE VIEW` warns and prints the stored text on one line, so that one view fails no dump.

## Placeholders

Both dump programs first create each view as `SELECT 1 AS column` or `NULL AS column`, and replace the views in the order of their names. If `CREATE VIEW` fails on types or grouping after it has opened such a view, it stores the view, and each use repeats the check. Unknown names and missing privileges still fail at once.
