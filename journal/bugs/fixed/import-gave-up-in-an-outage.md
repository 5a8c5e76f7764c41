# An import gave up when a push was refused with "try again shortly"

2027-01-05. **Fixed.** Class: test.

- **Found by:** A failure of the project's own tests.
- **Showed:** `TestImportOutlastsCollectionsAndKills` once timed out on a starved machine, waiting for the import's next upload. That run did not
  keep what the import said. A pause of 8 s or more, added while the test has the import stopped, often makes it end before that upload.
- **Cause:** The test was right. If the collection takes over 9 s, the upload that it holds counts as an outage of storage, and the push is refused:
  "storage is unreachable ... try again shortly". The import tried again after every other failure of storage, but took each refusal for final, and ended.
- **Fix:** It also tries again after a refusal that ends by asking for that, with the same bound of five attempts without progress. The test now shows what the import says.
  So it does after "storage is unreachable for writes", which a later trial with long pauses met.
- **Test:** `TestImportOutlastsAnOutageThatFailsAPush` and `TestPushThatIsRefusedInAnOutageIsTriedAgain` in `internal/admin`.
