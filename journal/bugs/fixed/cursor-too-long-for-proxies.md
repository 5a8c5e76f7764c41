# A history of many landings could not be paged through the guide's proxies

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of clients and proxies.
- **Showed:** After 600 landings from one base, `GET ~/commits` gave 200 of 1,200 commits through nginx and then 414, and 400 through HAProxy and then 400.
- **Cause:** A cursor names up to 512 lines of history, in 21 KB. By default nginx takes 8 KiB, and HAProxy 16.
- **Fix:** The guide's settings allow 32 KiB, as the server does, and it asks that of any proxy.
  A shorter cursor was rejected. Beyond its limit each page walks again from an earlier one, and fails if that is too far, so long and wide histories that can be paged now no longer could.
- **Test:** `TestTheGuidesBalancers` in `lab/e2e`.
- **Cost:** Proxies need the new settings, and HAProxy's buffers double. Behind one whose limit cannot be raised, such a history must be fetched with Git.
