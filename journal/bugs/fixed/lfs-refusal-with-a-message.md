# An LFS refusal in the host's own words stopped the whole mirror

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the clients and connectors, on 9bc05f7a.
- **Showed:** If a 405, 413 or 501 had a JSON `message`, no ref was copied, even with `external_lfs`.
- **Cause:** The mirror matched Git LFS's words for those statuses. Git LFS prints the host's message in their place.
- **Fix:** The status is taken from Git LFS's trace.
- **Test:** `TestLFSRefusalInAHostsOwnWordsHoldsBackNoOtherRef`. It fails without the fix.
