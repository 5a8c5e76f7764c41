# The three clients differed on odd names, cut downloads and gateways' errors

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** One list of cases, `clients/cases.json`, which a scripted server plays to each client. None was staged with a real server.
- **Showed:** See the table.
- **Cause:** Each client had its own tests, and so its own gaps.
- **Fix:** See the table.
- **Test:** `TestGoClientPassesTheSharedCases`, `TestPythonPackage` and `TestTypeScriptPackage` in `clients`.
- **Cost:** TypeScript asks twice for a download that is chunked and closes its connection. With a caller's own `fetch` it refuses that download, since it may not go round the caller's transport. A server that is draining gives such answers.

| client | showed | fix |
|---|---|---|
| TypeScript | Half a download passed for all of it, if it was chunked and said `Connection: close`. Node's `fetch` takes that close for the end. | It asks again with `node:http`, which does not. |
| TypeScript, Python | A gateway's JSON error passed for Kedge's refusal, so a commit that may have applied was reported as refused. Python could raise a `TypeError`. | The error's status must be the answer's. |
| TypeScript, Python | A commit with an empty idempotency key was repeated with it. | It gets a random key, as in Go. |
| Go | A repository such as `acme/web/hooks/1` led the call to another route. | Each method refuses all but `OWNER/NAME`. The others now check both names of a fork first. |
| Go | An error with no code passed for a refusal. A queued job was asked for again only by `kedge repo gc`. | As in the others. |
| Python | A page with no list raised a `KeyError`. | It is an `httpx.DecodingError`. |
