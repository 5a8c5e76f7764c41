# An unanswered landing could apply long after the promised 30 s

2027-01-06. **Partly fixed.** Class: broken promise.

- **Found by:** An independent tester of the clients.
- **Showed:** A push to `refs/for/main`, and a merge with a key and a position, went to a paused server through a proxy that hid their clients' close. After 75 s and 128 commits the server resumed, and both landed.
- **Cause:** The 30 s were counted from when the server sent the landing on. A request that had lain unread was refused only if it had no key and no position.
- **Fix:** Just before it sends a landing on, the server asks the kernel how long ago the request's last bytes came. After 30 s it refuses the landing, with 503 in the API, so its key is not used up.
  That covers a pause before the request was read, and one after. It needs Linux.

  **Still open** for a landing that is held on its way, as in a proxy. Its position is old, but so is that of a push with a slow hook or upload, and the API takes the position of any earlier answer.
  To refuse old positions would refuse those every time, and a client that repeats its request until it is answered would never end. So that was not done.
  Three lesser cases are left too. A landing of over 1 MiB may take any time to check and upload, so only the time that it lay unread counts. And one that is sent on after less than 30 s has the log's 30 s on top, if its stacker is then paused too.
  An independent tester of this fix found the third: a server that is paused after it has read the headers, and before it has read a body of over about 100 KB. What did not fit its receive buffer waits in the sender's kernel,
  and arrives when it resumes, so the last bytes seem new. Landings of 200 KB to 2 MB applied after a pause of 41 s, 5 times of 5. Those of up to 100 KB were refused. No fix was tried, and no test shows this case.
- **Test:** `TestLandingThatLayInItsServerForItsLifetimeIsRefused` in `server`. `TestLandingThatWasHeldOnItsWayForItsLifetimeIsRefused` is expected to fail.
- **Cost:** A client that has waited 30 s for a paused or overloaded server to begin on its landing must send it again. The Go client does.
