# An import made parts that it did not need, and gave up on a folder that had moved

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the fix for [a large merge](import-large-merge.md).
- **Showed:** A merge that was larger than a slice, but fitted a push, needed refs under `refs/kedge/`. A token for branches and tags was refused, and under `no_delete` those refs stayed for good.
  And a commit that made a large, deep folder the root still ended with "push it in parts".
- **Cause:** Parts were sent before anything had been refused. Git's sparse walk packs a moved folder again, though the server has it, so there was no part to send.
- **Fix:** Parts follow only a refusal. The second try at a refused commit does not walk sparsely.
- **Test:** `TestImportOfAMergeThatFitsAPushMakesNoRefOfItsOwn` and `TestImportOfACommitThatMakesADeepFolderTheRoot` in `admin`.
- **Cost:** A merge that is too large for a push is packed and offered twice before it goes in parts.
