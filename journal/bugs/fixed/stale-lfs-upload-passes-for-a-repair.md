# An LFS upload that was meant for a deleted repository could still be shown to its successor

2027-01-10. **Fixed.** Class: security.

- **Found by:** The fix of [the plain case](successor-reads-a-stale-lfs-upload.md), and an independent check of it.
- **Showed:** Ann's upload outlasted the deletion of its repository, and the name was used again. Bob, who knew the object's id and size, pushed a pointer to it. If Ann had pushed anything to the new repository before her upload arrived, he could read it.
  So he could if `repair` had rebuilt a lost table of LFS objects.
- **Cause:** An upload does not say which repository of the name it is for. That its uploader had pushed to this one was taken for proof, though a stale upload is then, byte for byte, a repair.
- **Fix:** The repair now differs. An upload for a pointer that is there already is refused unless its URL ends in `/~POSITION`, as a push's may, or no other subject has given the repository anything. The refusal has the command.
  A rebuilt table leaves each upload unconfirmed that has no pointer. [One that has](rebuilt-lfs-table-confirms-an-upload.md) was fixed later.
- **The contract:** Ann's own push or landing of a pointer confirms her upload, even if the log then refuses it. Those are the very requests of an ordinary push to the new repository, whose objects also stay if it is refused. So no server can refuse one and take the other.
  Uploads from before level 10 keep the old rule, since nothing recorded who had pointed to them.
- **Cost:** Under a reused or undeleted name with several writers, or whose first events have expired, supplying a missing object takes a second command. A plain `git push` whose hook would upload such an object fails with 422 until that has been run. No other push changes, and no fetch.
- **Test:** `TestStaleUploadIsNotShownThoughItsUploaderHasPushedSince` and `TestGitLFSIsToldHowToSupplyAnObjectToAReusedName` in `lfs`; `TestRebuiltTableConfirmsNoUploadThatHadNoPointer` in `maintain`.
