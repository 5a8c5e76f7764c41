# A path with `..` took the Go client to another repository

2027-01-05. **Fixed.** Class: security.

- **Found by:** An independent check that read the code, and an independent tester of the clients.
- **Showed:** `File(ctx, "acme/task", "", "../../../other/secret/files/key")` returned the other repository's file, and `Delete(ctx, "acme/../other/secret")` deleted it.
  The client's token had to cover both. A platform's does, and its paths may come from its agents.
- **Cause:** The client sent the path as it was. The server redirected to its clean form, as a proxy may, and the client followed with its token.
- **Fix:** The client sends no request whose path has `..` for a name. It returns the code `invalid`.
  The API answers such a path with 400 and that code, and no longer redirects it, for the sake of other clients.
- **Test:** `TestPathLeadsToNoOtherRepository` in `client`, and `TestPathWithDotsLeadsToNoOtherRepository` in `api`.
- **Cost:** A file under an [admitted](../../../docs/objects.md) folder named `..` cannot be read by `File`. It could not be before. The API now refuses that name in a path even if it is escaped.
