# The start of a record of the commit graph passed for all of it

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check](../../reviews/checked-sealed-bytes.md) suspected it, and [another](../../reviews/checked-sealed-bytes-again.md) showed it.
- **Showed:** In a test of the format, and not through a server. Another layer's record of the same commit was the start of the right one, and was read. It listed fewer changes, so a fetch would have left objects out.
- **Cause:** A record was [compared with memory](part-of-another-derived-file.md), but its length and its sum were not.
- **Fix:** The sum is compared too. The right layer has a good sum at that place only if its record ends there.
- **Test:** `TestTheGraphOfAnotherPackIsNotRead` in `graph`.
