# An address that leads now to one store and now to another is not always noticed

2027-01-05. **Open.** Class: lost data.

- **Showed:** One request went to an empty store, and the check of `cluster/id` that followed it to the right one. An object that exists was
  said not to. In the same way a pack, or the first index of a repository, can be written to the wrong store.
- **Cause:** The check is another request.
- **Fix:** The first check that reaches the wrong store stops the server's work and is logged, until one reaches the right one. More checks
  only shorten the odds, since a balancer may send any one request elsewhere, and no read or write says which store answered it.

  **None is possible** if the other store is [a copy](bug-address-moves-to-a-copy.md), which passes any check.

  For any other store **one is left, and has not been tried.** Have the store copy `cluster/id`, on condition of its version, to a new key beside the one in question. One listing that shows that key then
  shows whether our store has the other. That is a write, a listing and a deletion for each key that is not found, and for each commit with a file. Reads would fail on a store that is full,
  and anyone could cause writes by asking for a name. A listing alone is not enough: one stray write makes the other store look used.
- **Test:** `TestStoreThatChangesAndChangesBackIsNoticed` in `bucket` is expected to fail.
