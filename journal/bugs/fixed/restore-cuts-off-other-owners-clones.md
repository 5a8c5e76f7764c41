# A large restore cut off other owners' clones

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `restore-cuts-off-other-owners-clones.sh`.
- **Showed:** One `import --replace` of 2.5 million refs, with `--memory 2GiB`, reset three of four slow clones of another owner's repository. At 2 million it cut off the command's own listing.
- **Cause:** A restore may take five eighths of the memory, and the watch of the heap cuts requests off from the same five eighths. The replica held the memory, so no cut could free it.
- **Fix:** The watch allows for what restores hold, until 10 s after their checkpoints. At first it stopped at the whole budget, and `largest-restore-still-cuts-off-clones.sh` showed that 2,990,000 refs pass that. Both scripts' clones now end whole.
- **Test:** `TestHeapWatchBlamesNoRequestForARestore` in `flow`. `TestRestoreThatALargerServerTookStaysWithinMemory` in `replica` checks the count.
- **Cost:** Beside a large restore, a request that has reserved too little is cut off later. The largest restore takes a server of 2 GiB to 2.5, as it did before.
