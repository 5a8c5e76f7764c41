# A webhook whose host resolves to a private address is accepted, and gets nothing

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** With default flags, neither its creation nor its listing says so. Only the servers' logs do.
- **Cause:** Its creation judges only what needs no lookup. The dialer then refuses each post, and no failure is kept where a listing could show it.
- **Fix:** A listing looks up the host of each hook that is pending, and of each shared one, within 2 s in all. If that has no public address, the hook has a `problem`, which `kedge hook list` prints. A name that does not exist gets the same words, so a tenant learns none of the operator's names.
  A refusal at its creation would tell those two apart, or else refuse a name that is yet to be made. It would also miss a name that changes later.
- **Left:** Nothing is posted there, by design. A receiver that fails in another way shows only as `pending`.
- **Test:** `TestHookThatCannotBePostedToSaysWhy` in `lab/e2e`, and `hook-to-a-private-name-is-silent.sh`.
