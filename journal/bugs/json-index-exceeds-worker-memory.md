# An index on JSON documents exceeded a worker's memory

**Found by** the independent model tester of clients: six documents of a million objects took a worker with `--memory-bytes 256MiB` to 931 MiB (`json_index_exceeds_worker_memory`).

**Cause.** Every slot parsed whole documents, which takes up to 50 times their text, and no limit counted them. A pooled evaluator also kept its last one.

**Fix.** Builds and verifications reserve a document's estimated size from half of the worker's memory, and wait for it. A row that exceeds that by itself fails
the build with 1071, which names the setting. A verification evaluates it alone instead, because an existing index must stay verifiable.

**Rejected.** Extracting a path from the text would be a second implementation of the functions whose values are stored in entries, and would not help other functions.

**Cost.** By default, a build refuses a document of more than about 1.3 million objects. The script's build is refused. With 60 documents of 300,000 objects, it succeeds in 248 MiB instead of 600.

**Test.** `TestLargeDocumentsShareTheBudget`.
