# A push was acknowledged without an LFS object, if an earlier push had brought its pointer

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent reading of the journal and the manual, which admitted it.
- **Showed:** A pointer was pushed untracked, and a later push tracked it. So it was if the pointer was moved under a rule, if a `.lfsconfig` ended, or if the target of a waiting landing gained the rule.
- **Cause:** [Only new blobs were checked](lfs-after-set-url.md), and a waiting landing only when it began.
- **Fix:** Each tip is compared with the stored commits that it is built on. A pointer that it tracks, and none of those does, needs its object. So a history with lost objects can still be merged and renamed. A waiting landing is checked again at its turn.
- **Limits:** It left [three ways round the check](tracked-pointer-without-its-object.md).
  Imports and restores must bring a history as it is. `kedge import` names each missing object, and fails.
- **Cost:** A change whose trees have rules for Git LFS reads the stored versions of the folders that it changes. A waiting landing is merged once more. To cherry-pick or copy a pointer whose object is lost needs `allow-missing-lfs`.
- **Test:** `TestPointerThatALaterPushTracksNeedsItsObject`, `TestWaitingLandingNeedsTheObjectsThatItsTargetHasComeToTrack`.
