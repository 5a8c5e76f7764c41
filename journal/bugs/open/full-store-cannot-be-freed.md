# Kedge cannot free room on a store that is full

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent reading of the journal and the manual, which admitted it.
- **Showed:** No server starts and no `gc` runs. Pushes of the first 12 s end as unknown, and may apply later.
- **Cause:** Both begin with a write, and collection writes before it deletes.
- **Left:** Nothing has been tried.
- **Test:** `TestGarbageCanBeCollectedFromAFullStore` is expected to fail.
