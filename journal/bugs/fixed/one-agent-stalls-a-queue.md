# One agent could keep a merge queue from landing anything

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** An agent cancelled and added again a change that had passed alone, more often than CI ended a run. Others' changes never landed.
- **Cause:** A change that had just cut the chain went into the next candidate, at no cost to its sender.
- **Fix:** The server that builds remembers who has withdrawn merged changes. From the second time, such a sender's changes are parked while others have any, for a minute that doubles up to an hour. Sixteen landings make up for one withdrawal, so agents that share a name do not starve. An agent can take new names, so a change that has been merged three times goes into a first candidate with no newer one. That alone keeps the queue moving, but not at its rate.
- **Cost:** An honest agent that amends a merged change twice waits for a minute on a busy queue. A server that takes over begins with no memory of this.
- **Test:** `TestAnAgentThatKeepsCancellingStopsNoQueue` in `api`.
