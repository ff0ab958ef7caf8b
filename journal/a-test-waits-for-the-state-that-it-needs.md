# A test waits for the state that it needs

K122. A test in `web/test/unsent.test.ts` timed out once in a full run, which cost twenty fixes their landing. Nobody had noted which.

**How it showed.** With four copies of the file at once on three cores, "what a tab left long ago with no stamp is not sent unasked" timed out in 3 of 12 runs. No other failed.

**Cause.** The test was wrong. It needs a second message that was never tried, and typed it without waiting for the first to fail. Until one fails, the page sends all at once, so on a busy machine both got stamps.
The next tab then rightly sent both, and the test waited for a warning. In 48 instrumented runs, the 10 with two stamps all timed out, and the 38 with one all passed.

**Fix.** It waits for the first failure, as its neighbours do. Its assertions are unchanged. Under the same load, 48 of 48 then passed.

**The same mistake elsewhere.** A node reads its list of blocked peers up to 50 ms late, and the pages' tests went on as soon as it was written. They now wait for that. No failure of theirs was traced to it, but a script's send did slip through.
