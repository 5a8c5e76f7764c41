# A move can keep a purged secret in the copy of a forgotten fork

2027-01-09. **Fixed.** Class: security.

- **Found by:** A second independent check of the fixes to the mirror.
- **Showed:** A fork is copied, and is deleted at the source a window before its parent is purged. If the parent is outside the pattern, `--finish` exits with 0, and the copy serves the secret. By reading, the same holds if the parent has been deleted too.
- **Cause:** The source no longer knows the fork, so its name gets no ban. The mirror knows only the bans of the living repositories of its pattern.
- **Fix:** `GET repos?purged=true` lists every name that a purge has covered, from the notes that it leaves for the copier. `--finish` asks each copy of a deleted repository for the bans of them all.
  If the token or the source's release cannot give that list, it finishes no such copy without `--skip-unknown-bans`.
- **Test:** `TestFinishOfOneOwnerHeedsThePurgeOfAnother` and `TestPurgedNamesAreListedOnceAndOnlyToTheirReaders` in `internal/admin`.
- **Cost:** That refusal, and a request for each purged name. To tell one owner's token what others have banned would leak it.
