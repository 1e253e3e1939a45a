# Copied advice failed for a name with adjacent spaces

- **Found by.** An independent model tester, in a browser on 23a1ea9f.
- **Symptom.** Error 1072.
- **Cause.** The browser collapsed the white space of `code` elements.
- **Fix.** `white-space: pre-wrap`.
- **Test.** `TestBrowserCopiesAdviceVerbatim` reads the selection.
