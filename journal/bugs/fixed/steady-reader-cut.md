# A clone that was read steadily at 5 to 20 KB/s was cut off

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of clients and proxies.
- **Showed:** Behind HAProxy, or after a fast start, the server ended such a clone after a minute. With the guide's settings nginx did so too, and also ended a push that paused for 75 s.
- **Cause:** Large buffers take megabytes at once, and then nothing until much of that has been read. A reader could save no credit for what it had taken. And the guide set only one of nginx's four timeouts.
- **Fix:** Once 600 KB are sent, a reader may save ten minutes, as a push of unknown length may. That covers buffers that reopen every 3 MB at 5 KB/s, or 1.8 MB within a proxy's six minutes. The guide sets all four timeouts.
- **Test:** `TestSteadyReaderBehindLargeBuffersIsNotCutOff` in `flow`, and `TestGuideGivesNginxNoShortTimeout` in `lab/e2e`.
- **Cost:** A client that stops after that much is cut off after 11 minutes in place of one, and can put off a collection for as long. When room is short it [gives way after a minute](stopped-readers-keep-others-out.md) to any token of its owner.
