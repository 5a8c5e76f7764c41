# A requested gc can take over 90 s amid faults

2027-01-05. **Partly fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** In an independent check of 7140e22, with seed 9302, one `gc` of 370 MB was in its last step when its 90 s were up. The machine was overloaded.
- **Cause:** The record has the faults, and only the end of the answer, so some of this is inferred. The first 40 s came to nothing: another `gc` of the repository was ahead,
  storage was out for 21 s, and the request's own server was paused for 20. A run that began after that first waited up to 10 s for the marks of clones.
  It then rewrote the packs while another `gc` was doing so, marked a second time, and began its last wait of 10 s after at least 80 s.
  The first wait was needless. It is for windows that ended just before the run began, and the request was far older than those.
- **Fix:** Rather than wait, a collection counts the window back from when it was last asked for, or from 10 s ago if that is later. So time in a queue, or with a primary that fails, counts towards that wait.
  By the record, 10 s less would have been enough for that request.
  A large collection also [logs its staged packs as it goes](../../decisions/a-day-collected.md), and the next keeps those: `TestCollectionKilledAtEveryStepKeepsWhatItHasStaged`.
- **Left:** Nothing bounds a run's time, and a rewrite whose server dies begins again on the next. Its unfinished pack was on the dead server's disk, and the bucket has no part of it that the log names.
  The last wait cannot simply overlap the checkpoint. It counts from the state that no longer names a file, and the checkpoint itself replaces ref tables, as do folds and released holds meanwhile.
  A requested `gc` keeps upkeep's share of the processors, so that asking for many slows no tenant. The record does not show whether that share held it up.
  Size is not needed. In a check of 5e7f5dc with seed 14103, on an overloaded machine, a `gc` of under 15 MB was in its last wait after 90 s. For 24 of them there was no storage, and four caches were wiped or damaged.
  In the expected failure a pack takes 50 s to upload, and its server dies after 49. No later start can end within 90 s: only a second server that did all the same work beside the first could.
- **Test:** `TestCollectionThatWasQueuedDoesNotWaitForMarksToo` and `TestLateCollectionIsCompleteAndSparesAnswersThatHaveJustBegun` in `maintain`;
  `TestCollectionThatOutlastsThePrimaryDoesNotWaitForMarksAgain` in `internal/server/api`. `TestCollectionWhoseServerDiesEndsInTime` in `maintain` is expected to fail.
- **Cost:** A `gc` or a sweep may leave what expired after it was asked for, in the last 10 s before its run.
