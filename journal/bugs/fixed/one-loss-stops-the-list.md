# One repository's lost file failed the list of all, and so the backup of all

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the operator's tools.
- **Showed:** The bucket lost one repository's first record, or a bit of its index. `kedge repo list` then said "try again shortly" for ever, and printed no name from that page on.
- **Cause:** A page failed if the log of any of its names could not be read.
- **Fix:** Such a name is listed, since it may be alive, and is marked `unreadable`. The command warns of it. An outage still fails the page.
- **Test:** `TestOneRepositorysLossHidesNoOtherFromTheList` in `admin`.
- **Cost:** A new field in the API.
