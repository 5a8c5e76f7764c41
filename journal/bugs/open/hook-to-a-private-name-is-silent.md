# A webhook whose host resolves to a private address is accepted, and gets nothing

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** With default flags, neither its creation nor its listing says so. Only the servers' logs do.
- **Cause:** Its creation judges only what needs no lookup. The dialer then refuses each post, and no failure is kept where a listing could show it.
- **Left:** Not reached. A lookup at its creation would let a tenant ask about the operator's names, and the answer can change. A hook's last failure should be shown.
- **Test:** `TestHookThatCannotBePostedToSaysWhy` in `lab/e2e` is expected to fail.
