# `TestDoor` could not tell when an entry had left

2027-01-05. **Fixed.** Class: test.

- **Found by:** A failure of the project's own tests.
- **Showed:** In the fourth of the whole suite's runs in a row, an undelete landed though its token expired while it was held at a read of the bucket.
- **Cause:** Its entry had already left. A committer looks for the files that an entry needs beside its write of the record, and this time a look came first. The test took the first call for a record as the sign that the entry had left.
  With that write 50 ms late, it fails every time. It was too lax as well: a cold server's *read* of a record also counted, and after that no change was held against a request.
- **Fix:** The test notes when the entry is handed to a committer. Its requests, events and places to hold are the same.
- **Test:** That one passes with the late write. With the door's last check of the token taken out, it now fails in holds at the bucket too, where it did not.
