# Computed integers had other type codes than in MySQL

- **Found by** the independent model tester of applications (`result_integer_types_differ`).
- **Symptom.** `EXISTS` and other predicates were sent as `TINYINT`, and from a derived table as `TINYINT(1)`, where MySQL sends `BIGINT`.
  `MAX`, `IFNULL` or a `UNION` of an `INT` was a `BIGINT`. Drivers choose a class by that type.
- **Cause.** The types of the evaluation reached the column definitions.
- **Fix.** The planner records the range of each computed integer, and `GetReportedColumns` derives the type that is sent. The types of the
  evaluation are unchanged, because expression indexes store them.
- **First attempt.** Narrowing the common type itself, and reporting a selected condition as a `BIGINT`, could not tell a `BOOLEAN` column from a condition.
  It missed `MAX` of a `BOOLEAN`, a choice with NULL and a condition from a derived table (`computed_integer_types_differ`).
- **Deliberate.** MySQL changes the type again when its plan uses a temporary table. Only window functions
  follow that. `YEAR()` is a `BIGINT`, and some variables are signed where MySQL's are not.
- **Recursion.** A column is reported in the type of its anchor if, by induction, no step can exceed that. If one can, as `id + 1`, all stay `BIGINT`,
  the type in which they are computed. To narrow those needed MySQL's error 1264, which was [added later](further-sql-differences.md).
- **No single answer.** For `n > 0`, MySQL 8.4.2 sends an `INT` under `DISTINCT`, but a `BIGINT` if the primary key is selected too or is constant.
  Under `GROUP BY n` it sends an `INT`, and for `ANY_VALUE(id)` a `BIGINT`; an index on `n` swaps the two. Matching that needs MySQL's choice of plan.
- **Cost.** A query with a computed integer copies its column list at each execution.
- **Tests.** `TestGateway/integer_types`, `TestGateway/integer_result_types`.
