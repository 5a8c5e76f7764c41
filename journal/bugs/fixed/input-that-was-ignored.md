# A missing value was read as no limit, and a key that could not be read was dropped

2027-01-08. **Fixed.** Class: security.

- **Found by:** An independent check.
- **Showed:** `POST tokens` with an empty body, a `null` or a zero minted all of the parent's rights. So `"old": null`, `"base": ""` and `?since=` lost their conditions, and `"protections": null` cleared them. A public key after a byte-order mark, or indented, was skipped, and its tokens got 401.
- **Cause:** Go decodes each of those as a field that was left out. `pem.Decode` passes over what it cannot read.
- **Fix:** One pass over every body refuses `null`, `""` and `0`, but at a short list of places where they have a meaning. Pointer fields were the other option, but a field added later would then be lax by default. Package `keyfile` reads every key file, and names the line of a block that it cannot.
- **Wrong guess:** That no client pages with `before=0`. Our own test does, so that stays the first page. `ref=` stays too, since the Go client sends it for the default branch.
- **Test:** `TestMissingValueIsNeverTakenForNone` and `TestBadJSONIsExplained` in `api`; `TestNoPublicKeyIsDropped` in `auth`.
- **Cost:** A client that sends `null` for what it leaves out gets 400. `{}` still mints a copy of its parent, as documented.
