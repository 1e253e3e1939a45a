# Privileges

## Problem

The SQL engine takes the required privileges from annotations that its parser derives from names. `WITH mysql AS (SELECT 1) SELECT * FROM mysql.user`
needed none, an upsert needed only `INSERT`, and `UPDATE ... WHERE` read columns without `SELECT`. Reading the engine's checker found more, each
then observed on 22dcf4d: `SUPER` implied every privilege; a global check fell back to the current database, so `GRANT OPTION` on one database could
grant on `*.*`; `REVOKE ALL PRIVILEGES, GRANT OPTION` revoked only global privileges.

## Tables

| Option | Verdict |
|---|---|
| Correct the parser's annotations | Needs a second name resolution, which must agree with the binder's. |
| Walk the bound plan | Allows by default: `INSERT` sources, `EXPLAIN` and subqueries are not children of their nodes, and an omitted case is a leak. |
| Record each table that the binder gets from the catalog | Chosen. Each reference needs `SELECT`, except one that the plan provably only writes or describes. |

An unknown node or leaf counts as a read, so an omission denies too much. This is stricter than MySQL for a write with a join or a subquery that uses no
column of its target. A session compares its immutable account with the current one before each statement, and drops its cached plans if they differ.
A forwarded statement runs in an ordinary session, so it takes the same path.

## Account statements

They used to change the live accounts and reload them on failure, so a rejected `ALTER USER root` was valid for a moment. They now change a private
copy. `ACCOUNT LOCK` is rejected, not implemented, because the parser has no `ALTER USER ... ACCOUNT UNLOCK`. `WITH ADMIN OPTION` is rejected because
the engine loses it when it loads the stored accounts.

A wrong guess: overriding the session's cached privilege set would make the engine honor nested roles. The engine uses its own result on the first call
after each change, so the first statement failed. Its filter is now disabled, and the database provider filters instead.
