# A `gc` failed when another server died

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** An independent check asked a healthy server for a `gc`, and killed or paused the one to which it was relayed. The command failed with "unexpected EOF".
- **Cause:** The job ran locally only if the relay could not be opened.
- **Fix:** If the relayed answer ends without its last line, or with that server's word that it is stopping or has no storage, the job runs where it was asked for, on the same answer. No other job is relayed.
- **Test:** `TestRelayedCollectionOutlastsThePrimary` in `api`.
- **Cost:** A paused server is still waited for 30 s. A `gc` that fails for want of storage is tried on both servers before it says so.
