# Four owners' slow receivers delayed everyone's webhooks

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** Reading the code.
- **Showed:** In a test, a prompt receiver got nothing while eight owners' slow ones had posts waiting.
- **Cause:** There were 256 places for posts, of which an owner could take a quarter.
- **Fix:** One post of each owner has a place apart, of another 256.
- **Test:** `TestSlowHooksOfManyOwnersDoNotHoldUpAnother` in `webhook`.
- **Cost:** Up to 256 more sockets, and 32 MiB of bodies. [Large bodies can still be held up](../open/many-tenants-together.md).
