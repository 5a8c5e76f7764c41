# A move to another cluster lifted a suspension

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check, with `mirror-lifts-a-suspension.sh`.
- **Showed:** After `kedge mirror '*'`, anyone could clone a suspended owner's public repository from the new cluster.
- **Cause:** The mirror copied `public_read` with an administrator's token, and never read the owners.
- **Fix:** Before it copies anything of an owner's, and at each later listing, the mirror asks whether the source has suspended it, and does the same. If it may not, it copies nothing of that owner, and says why. It ends no suspension, since one may have been made at the target. Owners are stored as hashes, so one with no repository cannot be found.
- **Test:** `TestMirrorCarriesASuspension` and `TestFollowingMirrorCarriesALaterSuspension` in `lab/e2e`.
- **Cost:** One request to the source for each owner in each listing, 64 at once. It is two with a token that does not administer the owner.
