# On an overloaded machine, a fork of a busy repository can take over 15 s

2027-01-05. **Open.** Class: broken promise.

- **Showed:** `kedge-lab torture --servers 40 --seed 4213` failed twice on 19efcbf, with a load of up to 303 and 210 on 32 cores. Forks took 17 to 44 s, and in one run some pushes ended as unknown.
  No rule of safety broke. It passed at a load of 110, and 8e42762 passed once at 198. Forks were as slow [on a slow Ceph](../docs/stores.md).
- **Cause:** Not traced. A fork waits for a checkpoint and then for entries, one after another, and each of those now takes [one more write](bug-restored-in-mid-push.md).
- **Fix:** None yet.
- **Test:** None but that command, since it shows only on a machine that is overloaded.
