# A repeated restore of a ref undid a later push, if the first had changed nothing

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check, with `repeated-ref-restore-undoes-a-later-push.sh`.
- **Showed:** `kedge repo restore --at` found the ref right already. After a push, the same command rewound it, though its help says that a second run undoes no later push.
- **Cause:** A repeat is known by the first run's event, and that run had logged none.
- **Fix:** It logs a push that moves nothing, once. If that is refused, as for a reader, the command still succeeds, and leaves no such mark.
  At first a plain `repo restore` took that push for the restore of the loss before it, and so restored nothing. `idle-restore-blocks-the-real-one.sh` showed that.
- **Test:** `TestRestoreThatHadNothingToChangeHidesNoLoss` and `TestRepeatOfARestoreThatHadNothingToChangeKeepsThePushesSince` in `admin`.
- **Cost:** One event in the feed.
