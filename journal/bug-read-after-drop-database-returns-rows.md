# A read after DROP DATABASE returned rows (open)

Found by the checker of the independent model tester of histories, once in 844,984 operations under 240 faults on 45ed61a. It did not show in 2,388,928 operations on f6a38aa.

**Symptom.** Clients renamed tables into and out of one database, and dropped it. A `DROP DATABASE` returned OK after 3.7 s, and that connection's next `SELECT` returned rows by a name in that database.

**Cause.** Not established. One guess is a concurrent `RENAME TABLE` out of the database: a gateway resolves the former name until its schema lease ends, and the drop may not wait for that.

**No fix was tried, and there is no test.**
