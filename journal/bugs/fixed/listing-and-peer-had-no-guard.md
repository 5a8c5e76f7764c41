# A panic in a listing would have ended the server, and a peer's frame could take any memory

2027-01-10. **Fixed.** Class: crash or hang.

- **Found by:** An independent reading of the code. Neither was seen to happen.
- **Showed:** A listing of repositories, and `usage`, replay stored entries in goroutines that had no guard. A frame's length alone made its receiver allocate up to 256 MiB, and an answer of many frames grew with no bound.
- **Cause:** The guards were missing, and only the sender bounded an answer.
- **Fix:** Those goroutines are guarded. A receiver allocates 4 MiB, and then eight times what has arrived. It gives up an answer at 256 MiB.
- **Cost:** The first 4 MiB of a larger frame are copied once more, and of one over 32 MiB, those too.
- **Test:** `TestPanicInTheReadOfAListedRepositoryIsAnError` in `browse`, `TestPanicInTheReadOfALogIsAnError` in `usage`, and `TestPeersWordAloneTakesLittleMemory` in `cluster`.
