# Small files took a worker far above its memory budget

An independent model tester found two.

| Input | Cause | Fix |
|---|---|---|
| One line of 30 million commas | A field costs about 60 bytes, however short it is. | A record has at most 65,536 fields, four times the columns of a spreadsheet. They are counted before any is stored. |
