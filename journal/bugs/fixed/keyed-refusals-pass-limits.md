# A refusal or a skip began a log, past every limit

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the clients.
- **Showed:** A `no_create` token that was past its limits committed to 100 unused names, with keys. Each name got an index. `skip` did the same past an owner's limit.
- **Cause:** Nothing judged or charged for an entry that made no repository.
- **Fix:** The first entry of a log needs the right to create, and is charged for.
- **Cost:** Such a request gets 403 and not 404, and that is not stored as its key's answer.
- **Test:** `TestOptionsAndNewLogsAreChargedFor`.
