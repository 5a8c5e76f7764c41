# Deleting an owner dropped its webhooks' last events

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** The manual admitted it.
- **Showed:** The receiver of a hook on `OWNER/*` never heard of some deletions, or of the pushes before them.
- **Cause:** The command deleted the hooks as soon as the last repository was gone, whatever they had left to deliver.
- **Fix:** It asks the server to delete a hook only if no log under the owner, deleted or not, is behind for it. It repeats that for 20 s, and then keeps the hook and exits with 3. Only the server can list deleted names, which a repeat of the command needs.
- **Test:** `TestOwnersDeletionKeepsAHookUntilItHasHadItsLastEvents` in `lab/e2e`.
- **Cost:** Each of the owner's logs is read once more for each hook. A dead receiver leaves its hook to be deleted by hand.
