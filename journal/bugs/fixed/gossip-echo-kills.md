# A stranger could end a server with two messages to its gossip port

2027-01-05. **Fixed.** Class: security.

- **Found by:** The independent check at the start of the round.
- **Showed:** The port answered junk with an encrypted error. Sent back with one bit changed, that made the process panic.
  Each connection could also take 20 MB.
- **Cause:** memberlist does not authenticate the byte that gives the version of its encryption, and strips the padding of
  version 0 without a check. Its latest release, 0.7.0, still does.
- **Fix:** Our transport passes on only version 1: in packets, in streams that come in, and in the answers to those that go
  out. Junk gets no answer. At most 256 streams are open, and hold 16 MiB together.
- **Test:** `TestChangedGossipDoesNotEndTheProcess` and `TestStrangersStreamsTakeLittle` in `cluster`.
