# Commands follow a 307 or 308 of a change, though the changelog says that they follow none

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent check of every promise.
- **Showed:** `kedge token revoke` sent its body to the other address.
- **Cause:** [That was meant](../fixed/redirect-acknowledges.md), and the Go client's documentation allows it. The two texts disagree.
- **Left:** Follow none, as the Python and TypeScript clients do. Not tried yet.
- **Test:** `TestCommandFollowsNoRedirectOfAChange` is expected to fail.
