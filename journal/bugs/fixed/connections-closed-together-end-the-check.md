# Eight connections that ended together let a write go unchecked

2027-01-06. **Fixed.** Class: lost data.

- **Found by:** An independent tester of the fix for [a few connections that end in a row](few-closed-connections-end-the-check.md), by reading it.
- **Showed:** In a staged test, eight swaps each opened a connection, and the store closed each after its check, as one that drains does. The balancer sent the next connection to another store, and a swap was sent on it.
- **Cause:** All requests shared one count of such connections, so a busy server reached eight in a moment.
- **Fix:** Connections that were open together count once. Only eight in turn show that the store closes every connection. A count for each request was tried first, and [caused a bug](slow-closing-store.md).
- **Test:** `TestConnectionsThatEndTogetherLeaveNoRequestUnchecked` in `bucket`. `TestNameWithTwoAddressesLeadsToTheOneThatWasChecked` had come to pass without its own fix, and now turns the name away after the eighth check.
- **Cost:** With a store that does close every connection, all of a server's first requests may wait for up to seven more checks.
