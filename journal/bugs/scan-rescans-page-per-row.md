# A scan traversed its page for each row

**Found by** the independent tester of the SQL fixes. Three scans of 200,000 small rows took about 370 CPU ticks on the gateway, against 40 before 5590c36.

**Cause.** That commit charges a scan's page to the statement, and calls `Iterator.GetUnreadBytes` for each row. The method summed the rest of the page.

**Fix.** The iterator keeps the sum.

**Test.** `TestMemoryBounds/GetUnreadBytes_does_not_traverse_the_page`.
