# A server that was held while it started came up below the level

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the operator's tools.
- **Showed:** The level was raised beyond a server's build while it was starting. It came up, and stayed ready. That was seen once.
- **Cause:** It read the level before it listed itself, so neither it nor `kedge bucket format` saw the other.
- **Fix:** It reads the level again once it is listed. One that follows the level logs any error but an outage.
- **Cost:** One read at the start. A server that is listed between the command's look and its write is still missed, and then refuses each repository that has moved on.
- **Test:** `TestServerDoesNotStartIfTheLevelPassesItMeanwhile`.
