# In an outage, a new Git neither tried again nor gave the reason

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** The fetch of a Git later than 2.56 got a bare 503 for its POST.
- **Cause:** The server took 503 for a status that such a Git repeats. It repeats only 429, and shows no body of a failed POST.
- **Fix:** Every Git gets the reason in an `ERR` line.
- **Left:** An overload's 503 comes before any handler, and [no Git repeats it](limited-push-is-never-retried.md).
- **Test:** `TestEveryGitIsToldOfAnOutageInTheBody` in `smarthttp` failed without the fix.
