# Values that only the whole input decides

## Problem

The importer decided each value alone. In a file with tabs, `1.250` became 1.25 although the line above held
`1.234,50`. The output of `mariadb --batch` was stored with its `\n` and `\\` as text. Neither gave a message.

## Options

| Option | Result |
|---|---|
| Refuse every `1.250` and every backslash | Not built. It refuses each `DECIMAL(10,3)` export and each Windows path. |
| Detect the format from the first chunk | Not built. The deciding value may be in the last line, and a pipe cannot be read twice. |
| Convert with the usual reading, record the first value of each kind, and check before the ingest | Chosen. It needs no second pass, and the error is the same for any number of threads. |

The price is that the error comes after the whole input is sorted. The table is unchanged until then.

A file with commas and only numbers such as `1.250` is still read with a decimal point, and `C:\new` in such a file
stays as it is: nothing in them suggests otherwise.

## A second fault that the tests found

The new tests had no header line, and `1<TAB>1.234,50` was split at the comma: the first delimiter with the right
number of fields won. Now the first one that makes the line a valid row wins.
