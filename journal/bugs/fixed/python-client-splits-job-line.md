# The Python client broke on a job's line with U+0085

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the clients.
- **Showed:** A purge that a branch of such a name blocked raised `JSONDecodeError`. So did an answer that was cut within a line.
- **Cause:** httpx ends a line wherever `str.splitlines` does.
- **Fix:** The client splits bytes at line feeds, and takes half a line for a broken connection.
- **Test:** `test_a_jobs_line_ends_only_at_a_line_feed`.
