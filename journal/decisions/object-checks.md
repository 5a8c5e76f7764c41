# Refuse what hurts a client, not what `git fsck --strict` dislikes

Topic: refs and objects.

2027-01-04. This stands, and replaces "What is refused" in [ingest.md](ingest.md). What can be admitted was later
[narrowed](waivers.md).

## The problem

An independent check tried 15 popular repositories, and 8 held objects that Kedge refused. In the five of those that we
examined, the faults were zero-padded modes (Flask 5 trees, jQuery 5, Rails 145, Redis 1) and time zones (Requests and
Rails, one commit each). Meanwhile one writer could push a 300-byte ref name, or 100,000 nested folders, and break
everybody's fetch; 107 KB of commits that repeat a parent made each fetch take 2.4 GB; and 40 KB stored 512 MiB.

## Each of Git 2.55's checks

| checks | decision | why |
|---|---|---|
| `zeroPaddedFilemode`; `badFilemode` for permissions | accept | Git reads them as the usual mode, and so does the API. |
| `badDate`, `badDateOverflow`, `zeroPaddedDate`, `badTimezone` | accept | Only shown, or compared by `--shallow-since`, for which they are read as Git reads them. |
| `badName`, `badEmail`, `missingEmail`, `missingNameBeforeEmail`, `missingSpaceBeforeEmail`, `missingSpaceBeforeDate`, `multipleAuthors` | accept | Only shown. |
| `missingTaggerEntry`, `badTagName`, `extraHeaderEntry` | accept | Git itself only remarks on them. |
| `gitmodulesParse`, `gitattributesSymlink`, `gitignoreSymlink`, `mailmapSymlink` | accept | The same. Git does not follow those links. |
| `hasDot`, `hasDotdot`, `hasDotgit`, `fullPathname`, `duplicateEntries` | admit only | A checkout can write outside its tree. |
| `treeNotSorted` | admit only | It hides entries from lookups and diffs. Duplicates are still found when it is admitted. |
| `badFilemode` for an unknown kind; `nullSha1` on a submodule; `largePathname` | admit only | Git takes the first for a submodule, and cannot check out the others. |
| `gitmodulesName`, `gitmodulesUrl`, `gitmodulesPath`, `gitmodulesUpdate`, `gitmodulesSymlink`, `gitmodulesBlob`, `gitattributesBlob`, `gitattributesLineLength` | admit only | Known ways to attack clients. |
| `missingAuthor`, `missingCommitter`, `nulInCommit` | admit only | Tools expect both lines, and a NUL hides text. |
| `missingTree`, `badTreeSha1`, `badParentSha1`, `badTree`, `emptyName`, `missingObject`, `badObjectSha1`, `missingType`, `missingTypeEntry`, `badType`, `unknownType`, `missingTag`, `missingTagEntry` | never | The object cannot be parsed. |
| `nulInHeader`, `unterminatedHeader`, `badGpgsig`, `badHeaderContinuation` | never | Git cannot be told to ignore the first two. The others are cases of the second. |
| `gitmodulesMissing`, `gitattributesMissing`; `nullSha1` elsewhere | never | The stored objects must be closed. |
| `gitmodulesLarge`, `gitattributesLarge` | never | Kedge parses nothing over 32 MiB. |
| `badRefName` | never | |
| The other checks of refs, `packed-refs` and reftables | none | They concern files that no push carries. |

Kedge adds `deepTree`, `manyParents`, `largeMessage` and `largeExpansion`. [objects.md](../../docs/objects.md) has the limits.

## Real histories

Nine were imported with nothing admitted, cloned back with Git 2.39 and 2.55, and verified. Refs and object counts were
equal. Our copies lacked a few blobs each, so the refs that reach those were left out.

| | refs | objects |
|---|---|---|
| Flask, Requests, Redis | 3,669; 4,512; 8,550 | 46,458; 42,819; 196,854 |
| curl, Django, Git | 17,883; 29,438; 4,288 | 496,999; 877,221; 844,900 |
| jQuery, Rails, Go: early history only, without the default branch | 41; 228; 199 | 11,729; 98,440; 317,042 |

Apart from that, all 58,154 commits, trees and tags of jQuery and all 949,833 of Rails passed `git.Check`.

## Admitting

An admission is a push option. So it works with stock Git, needs no stored state, is logged with its actor, and ends with
the push. A setting on the repository would have let every later writer in.

A tree that comes as a delta used to have only its changed entries looked at for `.gitmodules`. That was sound while every
base had passed. Now the special files of every new tree are read. We did not mark admitted trees so as to forbid naming
them: nobody could then commit to a project with one admitted test fixture.

## Depth that adds up over pushes

A push looks only at its own objects, so each tree's row in the pack index now holds its greatest depth and path length:
4 bytes more than 38.

Exact values would need a lookup for every subtree of every new tree, changed or not. Instead a delta takes over its
base's values, which makes them upper bounds. Refusing on a bound would be wrong, since a shallow tree can be a delta on a
deep one. So a tree whose bound is over the limit is read, and judged exactly. The first draft overlooked that a tree can
be a delta on one that contains it; such a tree gets the largest bound. Of the 105,359 trees of curl's default branch, none
had to be read. `BenchmarkOneCommit` allocates as often as before; the machine was too busy to compare its times.

The depth of 512 is the lowest `core.maxTreeDepth` of any build of Git.

## Stored bytes

Deltas that are stored whole are counted while they are compressed. A plain ratio to the bytes sent would refuse an honest
one-line edit of a 200 MB file, so the stored bases count as credit. They count once: with any greater factor, a series of
tiny pushes could multiply a file's size each time.

A tiny push can therefore still store one more copy of a large file that is already there, or 64 MiB, and can cost 4 GiB
of hashing. `max_push_bytes` lowers all three.

## Parents

Walks drop repeated parents, and keep only the id of an octopus merge until its turn comes. With 500 admitted merges of
1,000 parents each, a walk held 13.7 MB before; `TestWalkDoesNotHoldTheParentsOfItsFrontier` allows 2.5 MB.
