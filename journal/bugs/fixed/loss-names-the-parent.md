# A lost file named a fork's hidden parent to the fork's readers

2027-01-06. **Fixed.** Class: security.

- **Found by:** An independent tester of the fix for [an import onto damage](import-onto-damage.md).
- **Showed:** The bucket lost a pack that a public fork shared with a private parent. The fork's `damage`, and the error of a clone, gave the parent's name to a reader with no token. That is a hint that it exists.
- **Cause:** Both had the file's key, which begins with the name of the repository that wrote it.
- **Fix:** A client is told only the last part of a key that is another repository's. The server's log has all of it.
  At first so had the report of a `verify` or other upkeep, as it is for the fork's administrators. An independent tester of this fix found that any reader can become one, by forking the fork.
  Now only an administrator of all repositories, or a command with `--bucket`, gets whole keys there. Others get the last part, and `ANCESTOR` for the name. A further tester found two messages that still had it, of a loss in the ancestor's own log. They are covered too.
- **Test:** `TestLossOfASharedFileNamesNoAncestorToAForksClients` in `log/loss`. `TestVerifyNamesAnAncestorOnlyToAnAdministratorOfAll`, `TestLossInAnAncestorsLogNamesNoAncestor` and `TestDamageNamesNoOtherRepository` in `api`.
