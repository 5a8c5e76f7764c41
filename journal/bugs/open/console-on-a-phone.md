# On a phone, the console hides or clips parts of a page

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** A commit's subject runs down the page, a letter to a line. The log has no times, and ids and Download are clipped.
- **Cause:** The rules for narrow screens in `console.css`.
- **Left:** Not reached.
- **Test:** `TestBrowserOnAPhoneShowsTheLogsTimes` in `console` is expected to fail. The others have none.
