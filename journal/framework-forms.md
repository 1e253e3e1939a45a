# The forms that frameworks send

Trials with ORMs and application schemas had listed the statements that stopped them. Foreign keys, column changes, [views](views.md) and [time zones](session-time-zones.md) have their own entries.

| Form | Sent by | Decision |
|---|---|---|
| `FLOAT(M,D)`; `UNSIGNED` on fractional types | Knex's plain `float()`, MediaWiki | The column's type keeps the modifiers for assignments. Its values reuse the type of `PI()`, which already had MySQL's fixed digits and comparison tolerance. A key serves such a comparison through a widened bound. |
| `CREATE TABLE ... SELECT` | Active Record | Filled under a temporary name and renamed. Computed columns are rejected, since MySQL derives their types from maximum lengths that expressions do not have here. |
| `WITH ROLLUP`, `GROUPING` | SQLAlchemy | A join with the levels 0 to n, which needs no new operator and aggregates each row n + 1 times. |
| `EXPLAIN FORMAT=JSON` | Django | The tree, in the shape of MySQL's version 2. |
| `BETWEEN` on JSON; `\w` outside ASCII | Django | MySQL compares the document's text; ICU's classes are spelled out for RE2. |
| `ENGINE=MyISAM` | MediaWiki | As on a MySQL server without that engine: error 1286, or InnoDB without `NO_ENGINE_SUBSTITUTION`. |
| `RAND(seed)` | WordPress | Still rejected. Its values follow the order in which rows are read, so a new index would change a repeatable answer. |

About 1,260 random instances of the matrix's templates for each of five modified column types were compared with MySQL 8.4.2 (measured). The `UNSIGNED` types had no difference.
`FLOAT(8,2)` had 9 and `DOUBLE(12,3)` 12: as a time, which is now rejected, and in `f BETWEEN 1.1 AND 1.1`, which MySQL rewrites to an equality with a tolerance. None remained.

## Four frameworks

`make frameworks` runs each application on MySQL 8.4.2 and on a cluster of three stores, and requires equal output. All passed in their first run, which came after the forms above.
Measured on a 32-core host at a load of about 50, so the times say little.

| Framework | Migrations, forwards and backwards | Equal lines | Seconds, both servers |
|---|---|---|---|
| Django 6.0.3 | 23 of `django.contrib`, and two from `makemigrations`, which widen a referenced key | 432, with `inspectdb` | 136 |
| Rails 6.1.7 | Active Storage, Action Text, Action Mailbox, and two of the application | 226, with `schema.rb` | 20 |
| Sequelize 6.37.8, in the zone +05:30 | Two from `model:generate`, one with constraints; also `sync` | 13 | 22 |
| Knex 3.3.0 | Two, with a view | 16 | 10 |

Debian's schemas were loaded once with `mariadb --force` (measured):

| Schema | Tables | Remaining errors |
|---|---|---|
| Roundcube 1.6 | 17 of 17 | None |
| MediaWiki 1.39 | 57 of 58 | Its MyISAM table for full-text search |
| Zabbix 6.0 | 173 of 173 | Four triggers. The run was stopped after 200 s, with 155 of 226 foreign keys added. One took 0.3 s on an empty table, or 1 s with a new index. |
