# An imported log skips the positions of the old one

Topic: the log.

## The problem

An independent check exported a repository at position 20, imported it into a new bucket, and pushed 25 times. The old cursor was taken, and skipped 20 of those events.
So an old `at` read other refs, an old `since` bound a request to the wrong moment, and a webhook's receiver that follows the guide ignored new events.

## Options

| option | verdict |
|---|---|
| Name the log in cursors and events. | Positions are numbers in five parameters and every answer. A new type breaks every client, and an optional name protects none that exists. |
| Go on from the export's position. | A backup is older than its followers' cursors. Exports of earlier releases have no position. |
| Add a fixed gap to that. | Two restores of one backup get the same positions. |
| Start a new log from a checkpoint, like a tombstone. | It needs no new kind of entry, but fails once the name has been created or pushed to, as agents will do at once. |
| An entry that skips to 100 positions for each millisecond since 2026, or to the export's position if that is more. | **Chosen.** A log gains at most about 20 in a millisecond, so it never overtakes that. |

Only the last was built. A skip counts by its form, like the closing of a generation, so the committer still needs no state.

## What it costs

Such a repository's positions have 13 digits. They stay exact in JSON: skips that race add up (128 requests at once reached five times `MaxSkip`), so the index links no record that skips past 2^52.
An absolute skip would not add up, but a record's length is fixed before its position is known. A change that races with the skip gets no answer, so a repository with refs needs an administrator.
A restore by `git push` or from a bundle does not say that it is one, so its operator must call `POST ~/skip`. Until the import, a name that is used again in the new bucket has low positions.
An import leaves alone a target that has refs and has passed the export's position, since that may be the same log.

`TestImportedLogSharesNoPositionWithTheExportedOne` tries five ways of importing, each twice from one backup.
