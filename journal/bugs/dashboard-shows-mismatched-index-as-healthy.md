# The dashboard showed a mismatched index as healthy

- **Found by.** An independent model tester, in a browser on 23a1ea9f.
- **Symptom.** After `range recover`, `cluster status` printed `MISMATCHED`. The page said that all nodes are healthy, with a green "succeeded" for the verification and a green "public" for the build.
- **Cause.** `makeView` copied selected fields of the status. It also dropped the invalid, unverified and suspect tables, and the missing majority. A job's status lacked the result of a verification.
- **Fix.** All of these are alerts and problems, with at most 10 names each. A job has `is_mismatched`, which `job show` prints too. Its state stays `succeeded`, which programs may test.
- **Test.** `TestBrowserReportsMismatchedIndexAndInvalidRows`, on a constructed status, and `TestStatusReportsMismatchOfVerification`. No test drives a real mismatch up to the browser.
