# A string that a view computes from a number has its creator's collation (open)

**Found by** an independent model tester, as a lead: `view_keeps_creator_collation`.

**Symptom.** In a view that was created under `utf8mb4_bin`, `HEX(id) = 'a'` is false for a reader with the default collation. In MySQL it is true.

**Cause.** `BindInView` applies the creator's collation to the whole query. MySQL applies it only to literals, and converts numbers in the reader's.

**Not attempted.** A fix must separate the two in each of the ten places that read the connection's collation, and makes a view's column types depend on its reader.
