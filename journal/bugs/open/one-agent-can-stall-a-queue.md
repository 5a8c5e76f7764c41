# One agent can keep a merge queue from landing anything

2027-01-10. **Open.** Class: broken promise.

- **Found by:** [An independent check](../../reviews/queue-reverts-and-offboarding.md), which saw one replacement give up its candidate. The stall follows from the rules, and was not run.
- **Shows:** An agent whose change has passed alone cancels or replaces its landing more often than CI finishes a run. The change is merged into the next candidate each time, and takes that and all later ones with it.
- **Cause:** A change that has just cut the chain is free again at once, at no cost to its sender.
- **Remedy:** Revoke the agent's token. `kedge log` names it.
- **A fix** needs no new format, since servers choose a candidate's members. They could leave out a holder who has lately cut the chain.
