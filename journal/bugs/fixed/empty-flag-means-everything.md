# An empty flag was taken for an absent one

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the mirror and the clients.
- **Showed:** `kedge mirror --push --only "$UNSET"` published every ref. `kedge clone --branch ""` checked out the default branch, `hook add --ref ""` subscribed to all refs, and `clone --depth 0` took all history.
- **Cause:** Each command took the zero value for "not given". Three had checks of their own, for a few flags.
- **Fix:** The parser wraps every flag and argument in one rule, which refuses an empty value, from the environment too, and a number that could not be told from none. The commands' own checks are gone.
- **Test:** `TestEveryFlagRefusesAnEmptyValue`, made from the list of commands, `TestValuesThatWouldPassForNoneAreRefused` and `TestEmptyVariableIsRefusedUnlessItIsHarmless` in `cmd/kedge`.
- **Cost:** A script that passes an empty value, or a server whose environment has an empty `KEDGE_*` setting, must leave it out.
