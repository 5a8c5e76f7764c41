# What each way of carrying a repository over keeps

2027-01-10. Two gaps had been found by hand: an undelete forgot the last restore, and some lists of files lacked the withheld pack. These tests close the kind. **They found no further gap.**

| test | what it does | what it does not |
|---|---|---|
| `TestEveryStoredFieldAndKeyHasItsDeclaredFate` | It gives a checkpoint a value in every field, by reflection. The real commands then copy, repair, export and import, fork and undelete it, and each field and kind of key is compared with its row. | It cannot fill a pack's `Sealing`, `LargeBlobs` and `Condemned`, or most of the LFS catalog. A kind of key that its bucket lacks is only declared. It repairs only the files that the repository needs, and does not list the rows that are kept among the refs, such as checks. |
| `TestEveryLinkOfAManifestIsNeeded` | Every link that a manifest can hold must be among the files by which sweeps, pins, copies and repairs go. | It does not see code that takes the list of packs by itself. |
| `TestNoRepeatOfACommandOnTheBucketUndoesAPush` | It kills each command that needs no server at each write to the store, pushes, and repeats it. `TestNoRepeatOfACommandUndoesAPush` does so for the others, at each request. A command with no row fails a third. | Those others are not killed at each write to the store when they are given `--bucket`. `repo delete` and `owner delete` are not repeated, since to take the pushes is their purpose. |

The first failed, as it should, with the last restore's backup left out of an undelete.

The 14 scripts on backups, restores and upgrades all hold on this day's build, `restored-in-mid-push.sh` with `STRICT=1`.
