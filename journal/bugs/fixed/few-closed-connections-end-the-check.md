# One or two connections that ended let a write go unchecked

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** [An independent check](../../reviews/checked-sealed-bytes.md) suspected it, and [another](../../reviews/checked-sealed-bytes-again.md) showed it.
- **Showed:** In a staged test, a store broke two new connections, each just after [its check](store-changes-and-changes-back.md). The next led to another store, and a swap was sent on it. One connection was enough if the store announced its close, as one that drains does.
- **Cause:** A single connection that its check had used up was taken to mean a store that closes them all.
- **Fix:** Another connection is checked in its place. Requests go unchecked only once eight have been used up [in turn](connections-closed-together-end-the-check.md), with no request answered on a checked one meanwhile. That much [is still open](store-changes-and-changes-back.md).
- **Test:** `TestFewConnectionsThatEndInARowLeaveNoRequestUnchecked` in `bucket`.
- **Cost:** With a store that does close every connection, a server's first request waits for seven more checks.
