# Some tokens of a revoked subject worked again later

2027-01-10. **Fixed.** Class: security.

- **Found by:** The manual admitted it.
- **Showed:** If the minter's clock was over 2 s ahead, its last tokens worked again once their `iat` had come.
- **Cause:** Servers accepted an issuer's token that was dated 5 minutes ahead, and any other whatever its date. A revocation reached 2 s ahead.
- **Fix:** One constant, 5 minutes, bounds both. No date can tell an early token from a later one, so one of them had to give. To accept only 2 s would make every push depend on clocks that agree. To record each early token that a server sees would miss those that have not been used yet.
- **Test:** `TestSubjectsRevocationCoversEveryTokenThatAServerAccepts` in `lab/e2e`.
- **Cost:** A revoked subject's new tokens are refused for 5 minutes, unless `--clock-ahead 0s` is given. A minter whose clock is over 5 minutes ahead gets no working token.
