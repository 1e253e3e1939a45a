# Column names kept commas, comments and carriage returns

**Found by** a test of the fix for the names of [replaced spellings](listed-functions-reject-common-forms.md). `SELECT id , COUNT(*)` named its second column `, COUNT(*)`, also in 3bddb47.

**Cause.** The parser starts an item's text one character after the preceding item, and trims neither comments nor carriage returns.

**Fix.** `correctItemTexts` trims the text to its tokens, and maps it back to the statement that the client sent.

**Tests.** `TestItemTextIsAsWritten`, `TestGateway/function_spellings`.
