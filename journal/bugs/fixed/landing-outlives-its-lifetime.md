# An unanswered landing could apply long after the promised 30 s

2027-01-06. **The contract.** Class: broken promise.

- **Found by:** An independent tester of the clients.
- **Showed:** A push to `refs/for/main`, and a merge with a key and a position, went to a paused server through a proxy that hid their clients' close. After 75 s and 128 commits the server resumed, and both landed.
- **Cause:** The 30 s were counted from when the server sent the landing on. A request that had lain unread was refused only if it had no key and no position.
- **Fix:** Just before it sends a landing on, the server asks the kernel how long ago the request's last bytes came. After 30 s it refuses the landing, with 503 in the API, so its key is not used up.
  That covers a pause before the request was read, and one after. It needs Linux.

  An independent tester found that this misses a server that is paused while it reads a body of over about 100 KB. The rest arrives when it resumes, so the last bytes seem new. Landings of 200 KB to 2 MB applied after a pause of 41 s, 5 times of 5.
  Since 2027-01-09 a server notes each time that it has stood still for 30 s, and refuses every landing that it had begun on before.

  The API's clients now [mark a position that only dates their request](../../decisions/late-requests-in-format-7.md). Such a merge gets 409 once the log has gone on for 30 s, wherever it was held.

  **Still open** for any other landing that is held on its way, as in a proxy. Its position is old, but so is that of a push with a slow hook or upload, and the API takes the position of any earlier answer.
  Take a Git that lists, runs a `pre-push` hook for a minute and then posts, and one that posts at once to a proxy that holds it for a minute. The server gets the same bytes at the same times.
  Git sends no date, and repeats no POST that is refused. So to refuse the second is to refuse the first on every busy branch, every time. And one that is sent on after less than 30 s has the log's 30 s on top, if its stacker is then paused too.
- **Verdict:** The promise was the fault, since its 30 s rested on a clock. A request that has no answer may take effect later, which is linearizable. The manual now says so, and that [a repeat settles it](../../decisions/record-what-landed.md). The guards stay.
- **Test:** `TestLandingThatWasHeldOnItsWayAppliesUnlessARepeatHas` and `TestLandingThatLayInItsServerForItsLifetimeIsRefused` in `server`, and `TestLandingThatSpansAStallOfItsServerIsRefused` in `land`.
- **Cost:** A client that has waited 30 s for a paused or overloaded server to begin on its landing must send it again. A client's merge that is still being repeated 30 s later gets 409, if the log has gone on meanwhile.
