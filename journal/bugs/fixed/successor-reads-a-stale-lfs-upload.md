# Whoever knew an LFS object's id could read an upload that was meant for a deleted repository

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check.
- **Showed:** Ann's push was uploading when her repository was deleted and its name reused. Bob pushed a pointer to her object, at an untracked path or with `allow-missing-lfs`, and downloaded it.
- **Cause:** [Any stored pointer showed a private object](../../decisions/lfs-private-uploads.md), whoever had pushed it.
- **Fix:** From level 10 a private key is unconfirmed, and no pointer shows it. A push, a landing or a restore confirms its actor's own uploads to which it points, once it is known to be for this repository.
  If the pointer was there first, the upload is confirmed at once if its subject has pushed to this repository, and is otherwise refused.
  An independent check found that this stopped `import` and `mirror --finish`, which upload before they push. They now name a position of the repository that they have seen, which serves as well.
- **Not chosen:** To refuse Bob's pointer: he can push it before the upload, and every new way for a pointer to arrive would be a hole. To confirm at Ann's next event: that need not point to the object. To copy the object to an open key: up to 64 GiB in a push.
- **What it left,** until [a later fix](stale-lfs-upload-passes-for-a-repair.md): Bob pushes the pointer first, and Ann pushes to the new repository while her stale upload is still to come. That upload is then, byte for byte, a repair. Nor can it tell who wrote a pointer that Ann herself pushes or lands. Her push confirms the upload even if the log then refuses it, and Bob's pointer would then show it.
  If the store loses a table and no copy has it, `repair` names the objects from a listing, and a pointer shows them. The other choice hides every object of that table for good. Uploads from before level 10 keep the old rule.
- **Cost:** Under a reused name, a change with pointers reads the index again, and logs an entry for each of up to four objects, or else one table. In packs of over 64 MiB an upload does not look for pointers with CRLF or an extension, so one that came first confirms nothing.
- **Test:** `TestImportAndMirrorSupplyAnObjectToAReusedName`, `TestNoPointerOfAnothersShowsAnUpload` and `TestGitLFSIsToldHowToSupplyAnObjectToAReusedName`, in `lfs`.
