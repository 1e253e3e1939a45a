# One statement crashed or exhausted a gateway

**Found by** the independent model tester of limits: `depth_limit_stack_overflow`, `star_expansion_out_of_memory`.

**Symptoms.** A sum with the column `t.when` after every 15,000 terms overflowed the stack. 15,000 `t.*` over 15,000 columns took gigabytes.

**Causes.** The depth limit counts tokens, and took a keyword next to a dot for syntax. Two more ways around it showed on reading: the count stopped at a token such as
`t.1st`, which the tokenizer alone finds invalid and the parser does not; and each common table had the whole limit, although the planner nests them.
Memory was charged by token, but `*`, the omitted columns of an `INSERT`, and repeated references to common tables multiply the plan.

**Fix.** A keyword before or after a dot is an identifier. A qualified name that starts with a digit is quoted, and a long statement that still has an invalid token is a syntax error.
Common tables share a depth of 100,000. A select list has at most 65,535 items, and the planner charges every node that it binds to the statement's memory.

**Tests.** `TestNamesDoNotResetTheDepth`, `TestExpandedPlansAreBounded`.

**Cost.** One addition to the memory account for each bound node. A very large statement reaches error 1038 somewhat earlier.
