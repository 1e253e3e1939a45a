# Long select lists outlasted their timeout

Found by running the documented limits at multiples of their values. The times are measured on two shared cores.

| Statement | Symptom | Cause | Fix |
|---|---|---|---|
| 20,000 window calls | 39 s under a timeout of 7 s | Each call lists the slots of all earlier ones, which is quadratic in time and in uncharged memory. The loop ignored the context. | It checks the context. A `SELECT` may have 4,096 calls. |
| 20,000 aliases in `ORDER BY` | 21 s under a timeout of 5 s | Each key searches all items, and ignored the context. | It checks the context. |
| 12,000 aggregates | Over 15 s | Each collected the slots of all earlier ones. | The slots of the tables are tried first. |

**Cost.** The limit is new. MySQL allows 127 windows, but any number of calls on a named one.

**Not changed.** Tens of thousands of keys that refer to as many items still take quadratic time, until `KILL` or a timeout. `DROP TABLE IF EXISTS` is slow with as many names, but linear: it reads meta three times per absent name, and 10,000, 20,000 and 40,000 took 17, 33 and 72 s on a busy host.

**Tests.** `many_windows`, `many_aliases` and `aggregates` in `TestDocumentedLimits`. The last asserts no speed, so only its timeout would notice a regression.
