# A drill's faults killed the only collection that it had time for

2027-01-05. **Fixed.** Class: test.

- **Found by:** The project's own tests, in CI.
- **Showed:** The drill `derived-files` failed once in CI, with no violation: "no collection finished while the project was being read".
- **Cause:** It began collections for 6 s, with a second's rest before each. One takes 2 to 3 s on a busy machine. The fault `lose-every-server` struck 3.4 s after the first could begin,
  and the servers came back as the time ran out. The new wait of a sweep has no part in it: under the drill's window of 3 s there is none.
- **Fix:** The reads, pushes, damage and faults go on past that time until a collection has finished, so it must now finish among them. Before, it could finish after they had stopped.
  The drill fails if three collections fail first with no server impaired, or after the 4 minutes that every drill has.
  If a kind of file has not been used, or a kind of read not answered, it also goes on, until it has had its 6 s with no server impaired. It reads the servers' counters every 0.2 s and not every 2 s, since a kill loses them. The seed, the load and the faults are the same.
- **Test:** That drill. With every server killed during the first collection, and kept down for 4 s, it failed in the same way before, and passes now. With collections that always fail, it still fails.
