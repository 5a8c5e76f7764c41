# One kill doubled a fork's lifetime

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of forks and collection.
- **Showed:** Forks of 100 s still lived after 228 s.
- **Cause:** The fork's date was owed only in its server's memory, so it was first dated when its lifetime had passed.
- **Fix:** Its first note is due at once. That look dates it, and writes a note for the time that is left.
- **Test:** `TestForkWhoseServerDiesLivesNoLonger` in `maintain`.
- **Cost:** One more look at each fork with a lifetime, and one server lists the notes every 30 s, in place of 60.
