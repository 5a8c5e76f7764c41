# The rebuilt mirror could rewind another host's `main`, and finish with nothing

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of [the rebuilt mirror](../../decisions/mirror-plan.md), before it was released. The tests are in `internal/admin`.

| showed | cause | fix | test |
|---|---|---|---|
| `--push --only 'agent/*'` forced the host's `main` back. | `main` had moved to the same commit, and was taken for the target of an alias. | Nothing is put back. A doubtful branch is left alone. | `TestPushLeavesADefaultBranchThatMovesWithOneOfItsRefs` |
| After a trial move was deleted, `--finish` exited with 0 and copied nothing. | An ended mirror that had been finished counted as a success. | It fails, and `--force` copies again. | `TestEndedMirrorStaysEnded` |
| A held mirror stayed public after its source had become private. | A hold stopped every change. | Access is still taken away. | `TestMirrorThatIsHeldBackStillTakesAccessAway` |
| The hold on an older release's successor lapsed, and the private history was published. | Its birth, the only evidence, had expired. | Without an id, the source's log must explain a loss of commits, and access is not widened. | none: no bucket is written below format 8 any more |
| A `.lfsconfig` hid a damaged or lost LFS object. | It excused every object, even if it named the repository itself. | It excuses neither damage, nor anything if it names the repository. | `TestMoveNamesADamagedLFSObjectThatMightBeKeptElsewhere` |
| `'*'` skipped, in silence, a fork that had the name of an expired one. | An ended mirror did not say which source it had followed. | It does, and a deleted copy is named. | `TestMirrorOfManyCopiesANewRepositoryUnderANameThatBothSidesHaveFreed` |
| A busy source without protocol v2 failed every pass, as in the last release. | That serves only present values by id. | The refs are then fetched by name. | `TestMirrorKeepsUpWithABusySourceOverProtocolV0` |
| `--push` to a Kedge ignored `--admit`, and stuck on an LFS object that the source lacks. | It gave no push options. | It gives them. | `TestPushToAKedgeGivesTheOptionsThatItNeeds` |
| `--push` failed whole if the host had `refs/heads/refs/heads/agent/1`. | Git takes `refs/heads/agent/1` for that one. | That ref is named, and the others go on. It is [now copied too](push-mirror-cannot-name-a-namesake.md). | `TestPushOverHTTPCopiesARefThatGitTakesForAnother` |

- **Cost:** `'*'` fails for as long as the source has a repository whose copy was deleted here. When an older release's repository becomes public, its copy must be made so by hand.
