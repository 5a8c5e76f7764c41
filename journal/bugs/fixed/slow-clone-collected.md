# Collection broke a clone that outlasted the retention window

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** The independent check at the start of the round; the swept blob was known from an earlier round.
- **Showed:** A branch was deleted while a slow client cloned it. The window passed, a collection ran, and the clone ended with an error. A slow bundle ended so at any sweep. A swept blob that found the memory full was fixed already.
- **Cause:** A server reads blocks from the bucket as it sends them, and nothing told the collector of it.
- **Fix:** A server that has been sending a pack, a bundle, a file or an archive for 5 s keeps a mark in the bucket, with the time at which it began. Collection and purging count the window back from the oldest mark. Repacks and sweeps go on, and bundles now follow them as fetches do. [Three gaps](answer-gaps.md) were closed afterwards, and [one](../open/answer-that-cannot-be-marked.md) is left.
- **Test:** `TestAnswerOutlastsTheRetentionWindow` and `TestMarkOfADeadServerLapses` in `repo/maintain`; `TestSweptBlobIsServedThoughTheDiskCannotHoldIt` in `replica`; `TestEveryAnswerWithObjectsKeepsThemFromCollection` in `server`.
- **Cost:** New keys under `data/OWNER/NAME/answers/`: a write and a deletion a minute for each server and repository with a long answer, and a listing for each collection. Garbage stays longer by the length of the slowest answer, which any reader can choose [unless overruled](reader-delays-purge.md), or by up to a window if a server dies during one.
