# Landings whose key had been removed waited for 12 hours, and could stop a queue

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** Servers lose a removed key up to five minutes apart. Landings that began to wait in that time, through a server that still had it, were neither landed nor dropped. With 256 of them a queue landed nothing.
- **Cause:** A server whose keys had last changed before the wait began took the key for a new one that it had yet to be given.
- **Fix:** A server remembers the public keys that it has trusted, so it knows a removed one. One that started after the removal cannot, so no key counts as new for over an hour.
- **Cost:** A key that is removed and then put back looks, to a server that has yet to get it again, just like one that it lost first. So it drops those landings, as `key-that-is-put-back-drops-landings.py` showed. They can be asked for again, and a stopped queue was worse.
- **Test:** `TestWaitWhoseKeyIsUnknownEndsUnlessThatMayBeNew` in `access`.
