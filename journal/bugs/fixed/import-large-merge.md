# A backup with one large merge could not be imported

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the operator's tools.
- **Showed:** With `--max-push-bytes 4MiB`, a branch got eight pushes of 1 MiB and was merged. The import of its export was refused with "push it in parts", whatever `--slice-bytes` was. A squash, or a tag of a tree, did the same.
- **Cause:** An import sliced only along first parents, so its smallest push was all that one of those commits brings.
- **Fix:** [Once a merge has been refused](import-parts-needless-or-missing.md), what it brings is sent ahead in topological order, halved until each part fits. If one commit is still refused, so are its trees and files. Each part has a ref, `refs/kedge/import-ID`, until the import ends, so that no collection takes it and a second run finds it.
- **Test:** `TestImportOfAStepThatIsTooLargeForAPush` and `TestImportResumesAmongTheParts` in `internal/admin`.
- **Cost:** More refs show while such an import runs: at worst one for each file of a commit that was refused. They stay if it is never finished, or is finished by an earlier build. A single file that is over the limit is still refused.
