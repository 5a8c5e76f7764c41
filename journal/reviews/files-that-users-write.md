# The files that users write, saved in other ways

2027-01-10. Each kind of file that a user hands to Kedge was saved again as editors and people do, and given to the built program. The changes included Windows line endings, stray spaces, a missing last newline, and in JSON a trailing comma, a comment or a number in quotes. **None was misread.** One kind was rejected wrongly, and two errors did not name their cause.

| file | given as | variants | result |
|---|---|--:|---|
| A public key, a private key, a certificate and its key | `--token-keys`, `--private-key`, `--tls-*` | 11 each | All were read, but for the empty file. |
| A key set | `--token-keys` | 25 | 11 were rejected. Each was no valid key set. |
| The secret | `KEDGE_SECRET=$(cat FILE)` | 10 | All were read, but for the empty file. |
| A token | `KEDGE_TOKEN`, `--other-token` | 10 | **Three failed** with Go's "invalid header field value", since `$(cat FILE)` leaves a carriage return or an inner newline. |
| A token | `kedge token revoke` | 10 | **Two with trailing spaces failed,** as "part of a token". |
| A list of protections | `kedge repo set` | 17 | Four were no JSON. The error said "it must be a list", at a column of a request that the user never wrote. |
| Settings | `PATCH ~/settings` | 23 | Ten were rejected. The three errors that were read gave the cause. |
| `cluster.json` | `--cluster` | 22 | Nine were malformed. The error said "names no server". |
| A list of names | `xargs kedge verify` | 10 | A name with a carriage return is rejected, and the error shows it. |

## What changed

- The commands trim white space and a byte-order mark from a token. One that is then empty is refused, as any empty value is. An id is not trimmed, since a platform's own may have spaces, and revoking the wrong one would succeed. The test is `TestTokenFromAFileLosesItsLineEnding`.
- A setting that looks like JSON and is none gets the parser's error: `TestMistypedListOfSettingsIsExplained`. So does `cluster.json`: `TestDamagedManifestIsExplained`.

## What did not

- A key set with a comment before it is taken for PEM, and the error says that a key is not in PEM. It does name the key's line.
- The client libraries take a token as it is given.
- `kedge.env` is read by systemd and not by Kedge, so it was not tried.
