# An export rescued nothing if it met a loss after its bundle had begun

2027-01-06. **Fixed.** Class: lost data.

- **Found by:** An independent tester of the operator's tools.
- **Showed:** `main` was whole, and another branch's pack was deleted or had one byte changed. `kedge export --bucket` tried five times, kept nothing, and advised waiting for the server. So did every repeat.
- **Cause:** The rescue began only on the error `damaged`. A server that has begun to send a bundle cannot give an error, and breaks off.
- **Fix:** The rescue also begins when the last attempt is cut short. It checks each file itself, so if nothing is lost its export is whole. With `--server`, the error points to `kedge verify` and `--bucket`.
- **Test:** `TestExportRescuesAfterItsBundleHasBegun` in `lab/e2e`.
