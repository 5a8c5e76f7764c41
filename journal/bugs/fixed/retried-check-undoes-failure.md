# A report that was sent again undid a later failure

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the clients.
- **Showed:** One report of success, whose answer was lost, applied again after a failure, and the commit landed. If the repository had been deleted meanwhile, a recorded report was called `not_found`.
- **Cause:** [Each attempt had a new position](client-retry-takes-new-position.md). And a report has no key, so a refusal of one attempt says nothing of another.
- **Fix:** The position is kept. A refused report is an `unknown_outcome` with the refusal as its cause, like every other change that has no key.
- **Cost:** A caller that tells refusals of a report apart must look at the cause.
- **Test:** `TestARetryIsNoNewRequest`.
