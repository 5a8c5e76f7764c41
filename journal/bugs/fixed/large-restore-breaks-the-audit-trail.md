# One huge restore made the audit trail unreadable, and failed every backup

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check, with `large-restore-breaks-the-audit-trail.sh`.
- **Showed:** A restore of 2,990,000 refs became one file of the trail, of over 256 MiB. For its 90 days `kedge audit` and `kedge verify` said that storage was unreachable. No pass of `bucket copy` ended well, and the copy never got the file.
- **Cause:** An event is never split, and one read takes at most 256 MiB. The copier left out any larger key as foreign.
- **Fix:** Both read such a file in parts. To split the event would not have helped, since format 9 has already written such files. The store of the tests now has the same bound as a real one.
- **Test:** `TestHugeFileOfTheTrailIsReadAndCopied` in `bucketcopy`.
- **Cost:** Whoever reads the file holds all of it, and its event.
