# One wrong clock stopped webhooks

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** Two independent checks, with `wrong-clock-stops-webhooks.sh` and `slow-clock-stops-webhooks.sh`.
- **Showed:** A server was six minutes slow. No event of the repositories that rank it first reached a receiver that verifies as the manual says.
- **Cause:** A signature was dated by the sender's own clock, and a receiver refuses one that is five minutes off.
- **Fix:** If a post is refused, and the store's clock differs by over a minute, it is sent again at once with the store's time.
- **Not chosen:** Always to use the store's clock. If that were the wrong one, every server's posts would fail.
- **Test:** `TestWebhookIsDeliveredByAServerWhoseClockIsWrong`.
- **Cost:** Such a server sends each post twice. With a folder for its bucket it has no second clock.
