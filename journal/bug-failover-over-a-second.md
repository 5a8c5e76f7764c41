# When a paused committer wakes, pushes through other servers can take over a second

2027-01-05. **Open.** Class: broken promise.

- **Showed:** `kedge-lab torture failover` failed four runs of four on 19efcbf, on a busy machine: the slowest push took 1.1 to 1.9 s, of the 1 s that is promised. No push failed.
  On fb8b515, with the machine nearly quiet, it failed once and passed once, with 0.86 s.
  8e42762, from before this round's fixes, passed twice side by side with it, with 0.8 s. Nearly all the slow pushes began within 3 s of the committer's waking.
- **Cause:** Not found. It came with the fixes, probably those to committing. The woken server may take committing back before it has caught up, but that is a guess:
  the simulated fleet, in which computing takes no time, does not show it.
- **Fix:** None yet; it was found too late to change the commit path again. The fixes stay, since the bugs that they close lost data.
- **Test:** `go test ./lab/torture -run Failover -timed`, expected to fail in most runs. It judges speed, so CI does not run it.
