# `import` succeeded onto a repository that was known to be damaged

2027-01-06. **Fixed.** Class: wrong answer.

- **Found by:** An independent tester of the operator's tools.
- **Showed:** The bucket had lost a pack, and `verify` had told the server. An import of a backup, even with `--force`, said "Imported" and exited with 0, and the pack was still lost.
- **Cause:** Only a push is refused for a loss, and with every ref in place there was none.
- **Fix:** A repository's description names a loss for which its pushes are refused. An import that has pushed nothing looks there, and fails with that. A loss that the server has not met stays unknown, as it does to a push, and a server of an earlier build names none.
- **Test:** `TestImportWithNothingToSendFailsIfALossIsKnown` in `admin`.
- **Cost:** The API has a new field, `damage`. While one of a repository's files is in question, describing it asks the bucket about that file.
