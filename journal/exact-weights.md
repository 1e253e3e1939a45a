# Exact collation weights

## Problem

Keys held the SQL engine's one weight per character, after a normalization that covered only Latin text ([collations](collations.md)). An index lookup of `'kg'`
missed `'㎏'`, a `UNIQUE` key accepted both, and under `PAD SPACE` an index put `'a\t'` after `'a'`. Checks in sorts, groups and comparisons turned some of these
cases into errors, but they saw only the rows that a statement read.

## The weights

| Option | Verdict |
|---|---|
| NFKC before the engine's weights | Wrong: the older collations do not decompose Hangul, and MySQL keeps only 8 weights of U+FDFA. |
| `golang.org/x/text/collate` | One version of the tables, and MySQL uses three. |
| **Tables generated from `WEIGHT_STRING`** | 150 KB for three collations, as runs of code points. |

The expected obstacle, contractions, does not exist: MySQL 8.4 applies none in these collations (`и` with a breve, `l·` and Thai prevowels were probed). The engine's weights
are right for the eleven collations without expansions. `LIKE` compares the weights of single characters, except that some characters match only themselves, so the tables
have a flag for those. `TestTablesMatchMySQL` checks every code point of all 15 collations, and 20,000 random pairs of strings in each.

Under `PAD SPACE`, the end of a text compares like endless spaces. A space therefore has two symbols, chosen by whether the next other weight is below its own, and the
terminator lies between them. Sorts, hashes and keys now share that encoding, and the three checks are gone.

Random calls of the string functions found siblings. `LOWER` and `UPPER` used Go's Unicode version, and so changed Georgian text, which MySQL leaves alone.
`LOCATE`, `FIND_IN_SET` and `ENUM` members differed for ignorable characters and the no-break space.

## Keys that 22dcf4d wrote

| Option | Verdict |
|---|---|
| Do not search them | Every lookup by a text primary key becomes a table scan. |
| Reject irregular operands | The operand `'kg'` is regular, and the stored `'㎏'` is the problem. |
| Verify once that a key has no irregular value | Needs a scan, a durable flag and a refusal of Korean text from then on. |
| **Search the trie of possible encodings** | No stored state. A lookup reads some more spans, which are nearly always empty. |

The search needs the old weights to ascend with MySQL's first weight, which a test checks for all code points. Listing every spelling would be exponential. The search follows the
operand's own spelling to its end, and any other for two symbols, which keeps a lookup of `김…` from reading all of `기…`.

The first version treated the ignorable characters as one more branch in order. The property test failed at once: under `unicode_ci` that branch is also the space's.

An old key cannot supply an order, which would make keyset pagination quadratic. But any n matching rows bound the first n, so `ORDER BY ... LIMIT n` reads n rows in the stored order,
and then sorts the rows up to the greatest of them.

A write to an old unique key reads the other spellings, and locks the value's exact encoding so that two transactions with different spellings conflict. In the other direction,
`REPLACE` of `'a\x01b'` deleted the row `'a b'` under `unicode_ci`; that is now an error.

## Cost until a rebuild

3,000 statements through `rangefill sql` on 50,000 rows that 22dcf4d wrote, with a UUID as the primary key. One run each on a busy 32-core AMD EPYC host, ms per statement:

| Statement | 22dcf4d | With the search |
|---|---|---|
| Lookup, about 7 spans | 1.1 | 3.8 |
| `id > ? ORDER BY id LIMIT 20` | 1.3 | 12.9 |
