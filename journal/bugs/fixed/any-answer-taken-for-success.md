# Any status of 200 was taken for the store's success

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** The independent check at the start of the round.
- **Showed:** A push was acknowledged though its upload's completion had been cut short, or a web page had answered its
  write. A page also passed for an empty listing, so an export left out LFS objects.
- **Cause:** The SDK decodes whatever it gets into an empty result, and only swaps and reads looked further.
- **Fix:** Every call needs what only the store's finished answer has: a write or a part its ETag and no body, a new upload
  its id, a completion or a deletion of many keys its result, a deletion or an abort the status 204, a listing its end, and a
  304 the version that was asked about. A read refuses a web page, even one with an ETag. Without the proof a call is
  repeated like one that got no answer.
- **Test:** `TestOnlyTheStoresOwnAnswerIsASuccess` in `bucket`, for twelve kinds of call and six false answers.
