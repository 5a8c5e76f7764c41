# A new repository whose index was lost was called "not found"

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check, with `lost-first-index-is-not-found.sh`.
- **Showed:** A server died just after it had acknowledged a first push, and the store then lost that index. The name answered 404, and a new log began over the old.
- **Cause:** The signs of a new log were [written after the answer](../../decisions/first-push.md), and a failure to write them was ignored.
- **Fix:** A log's first entry is answered only once both signs are stored. Otherwise its outcome is unknown. The second entry looks for the name's key beside its commit, and writes it if it is missing. So does a repeat that is answered from the first one's receipt, and the entry that takes an older log to format 10.
- **Tried:** Nothing can be written beside the swap. A sign that lands while the swap fails leaves the same bucket as a sign whose index is lost, and the name would be refused for good.
- **Test:** `TestNoPushIsAcknowledgedBeforeItsLogHasASign`, `TestFirstPushWaitsForTwoReadsAndTwoWritesOnceItIsListed`.
- **Cost:** A first push, a creation and a fork each wait for one more write: 30 ms by count, so a first push's POST takes 80 ms and not 50. That was not timed on real processes. A log's second entry makes one more read, if another replica took the first.
- **Left:** A log that an older release began without the key gets it only from its next entry or sweep. If the servers of a log's first two entries both die unanswered, a reader gets 404 for a lost index until the sweep, but the records keep a new log from beginning.
