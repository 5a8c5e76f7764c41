# Four small leaks: the cluster's report, `crit`, a ref's controls, and the trail's request ids

2027-01-10. **Fixed.** Class: security.

An independent check found each.

| what showed | cause and fix | test |
|---|---|---|
| `/-/cluster/report` answered an `admin` token that had prefixes or a view. | The console had its own test of an operator. It now uses `Grant.Administers`. | `TestTokensDecideWhatIsSeen` |
| A token with `crit` in its header was accepted, against RFC 7515. | The library ignores it. Kedge knows no extension, and refuses any. | `TestTokenWithACriticalExtensionIsRefused` |
| `repo purge` printed the control characters of a ref's name. | Only `log` escaped them. Now every command's error, progress and summary does. | `TestPurgePrintsNoControlCharacterOfARef` |
| The audit trail, which no purge reaches, kept a client's `X-Request-Id`. | The field came after the list of free text. It is left out. Files that have it expire within 90 days. | `TestLongTrailIsWrittenInFilesWithNoOptions` |
