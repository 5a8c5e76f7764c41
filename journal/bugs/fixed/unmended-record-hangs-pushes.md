# A record that no write could mend made every push hang, and nothing named it

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the fix for [a dropped record](push-drops-a-good-record.md).
- **Showed:** A gateway gave one wrong bit in every read of a record whose bytes the index had, even after it was written again. After about 350 pushes, each hung and ended with no answer. The log named no file.
- **Cause:** The index keeps such bytes until it has seen the file, and cannot spill its tail past them. So it filled up. The committer wrote the record again and again, in silence.
- **Fix:** The committer logs the key of each damaged record that it writes again. When the tail is nearly full, a proposer looks at the oldest such record, and writes it again if need be.
  If the bucket still does not give it back, the entry is refused before it is submitted, with the file's name. Pushes and uploads stop first, which leaves room for a dozen revocations.
  Nothing is remembered, so the first push after the store has recovered succeeds. An entry that was already waiting when the index filled up still times out.
- **Tests at the time:** `TestPushesAreToldOfARecordThatNoWriteMends` in `maintain`.
- **Test:** `TestCommitterReadsBackEachFileThatItHasWritten`.
- **Since then:** [A confirmed write is trusted](../../decisions/trusted-writes.md), so the checks against a rollback in mid-commit are gone, with their tests.
- **Cost:** While the tail is seven eighths full, each push reads the index once more. Each refused push makes one write.
