# The runbook for a committed secret ended with status 0, and the secret was still served

2027-01-05. **Fixed.** Class: security.

- **Found by:** [An independent check of the operator's procedures](../../reviews/checked-operations.md).
- **Showed:** With a stranger's slow clone running, `kedge repo gc` kept the secret and succeeded, and the runbook did not name `--break-clones`. With a webhook whose receiver was down it did so without a word, even with that flag.
- **Cause:** Both stretch the retention window, and the result of a collection did not say so.
- **Fix:** If either keeps what a deletion or a forced push left before the window, the result has `held_back`, and the command exits with status 3 and names the way out. The runbook has the flag, the webhook, and the second collection of a parent that takes a fork's share out of the bucket.
  The API still answers 200, since all else was done, and on a busy repository a clone is nearly always running. So its callers must read `held_back`.
- **Test:** `TestCollectionSaysThatAReaderHoldsItBack` in `repo/maintain`, and `TestDeadWebhookHoldsBackNoCollection` in `admin`.
- **Cost:** A new field, and a new exit status for `kedge repo gc`.
