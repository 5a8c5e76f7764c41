# A move from format 8 changed what an expiry matched, and branches were deleted early

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check, with `moved-expiry-deletes-branches-early.sh`.
- **Showed:** The source kept `agent/keep` for a year, and the rest of `agent/` for seconds. After the move `agent/keep-1` was deleted.
- **Cause:** The mirror copied each prefix as text. Before format 9 that matches the start of any name, and since then a whole name, unless it ends in a star.
- **Fix:** The mirror adds the star if the answer is from such a release. That tells no hash of a repository that has refs. For one with none, it is asked for a route that came with format 9.
- **Cost:** A mirror that was finished before this fix keeps the narrower rule. The changelog says to look.
- **Test:** `TestMirrorKeepsWhatAnExpirysPrefixMeans` in `admin`.
