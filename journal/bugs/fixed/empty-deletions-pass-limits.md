# Deletions that delete nothing are logged past every limit

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the fix for [a push that is refused as a copy](git-push-refused-as-a-copy.md). It is older than that fix.
- **Showed:** A subject that could add no byte, and make one request a second, sent 30 deletions of 100 refs with wrong old values. They were refused, and the bucket gained 128 KB. Thirty of absent refs were accepted, and added 62 KB.
  Those bytes count for the owner until their records are collected. Such a deletion can also begin a log. Nothing is lost, and no answer is wrong.
- **Cause:** No limit refuses a push that only deletes, so that a full owner can make room. Only the log decides whether it deletes anything, and by then its entry is stored.
- **Left:** No fix was built. The server would have to judge such a push before the log does, when its caller is past a limit. That closes nothing unless it also refuses the deletion of an absent ref, alone or beside a real one,
  which an honest client sends when it cleans up twice. So it would break the promise that no limit refuses a deletion.
- **Test:** `TestDeletionThatDeletesNothingIsLimited` in `access` is expected to fail.

## The fix, 2027-01-08

A deletion's entry is charged for until it has deleted its refs. Past a limit, it is first tried on a confirmed snapshot. A wrong old value is refused there, and
a push that deletes only absent refs is acknowledged there, so neither is logged. One that deletes something is logged, unless its options and absent refs
outweigh its real ones by 8 KiB. Leaving those out of the entry instead would not have checked their old values at its position.
`TestDeletionThatDeletesNothingIsLimited` and `TestDeletionsThatDeleteNothingUseUpTheLimit` pass.
