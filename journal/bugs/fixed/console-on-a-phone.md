# On a phone, the console hides or clips parts of a page

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** A commit's subject runs down the page, a letter to a line. The log has no times, and ids and Download are clipped.
  With long names, the tables of checks, webhooks and the cluster were clipped on a wide screen too.
- **Cause:** Narrow screens had a rule for each table that someone had looked at, and hid what did not fit. A card's header could not wrap.
- **Fix:** One rule wraps the rows of every list, up to 800 px, and headers wrap at any width. Only the headings of Landings are hidden, and its cells are labelled in their place.
- **Test:** `TestBrowserFitsEveryPageToTheScreen` in `console` opens a page of every route, full of long names, in Chromium at 320, 820 and 1,280 px. It fails for any text that is hidden, clipped or squeezed.
