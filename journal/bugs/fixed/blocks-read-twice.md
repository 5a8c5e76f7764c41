# A cold clone read some blocks twice, which failed a test now and then

2027-01-05. **Fixed.** Class: test.

- **Found by:** A failure of the project's own tests.
- **Showed:** `TestEveryMeasureFindsTheSameBytes` found 44,500,438 bytes read for a repository of 42,140,429: nine blocks too many. A late
  repack was suspected, but the bucket does not change in the 35 s after `gc`. Of 40 cold clones, 4 read between two and six blocks twice.
- **Cause:** A read chose its missing blocks and then waited for room. Afterwards it asked again only about the first, though reading ahead
  may have brought the others. A first block that came just before that was taken for a damaged one.
- **Fix:** It asks again about each. Of 40 cold clones none then read a block twice. The test that failed is unchanged.
- **Test:** `TestBlocksThatCameWhileAReadWaitedAreNotReadAgain` in `internal/blocks`.
