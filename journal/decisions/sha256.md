# A repository has either hash, and an id knows which

Topic: refs and objects.

## The problem

In Git 3, `git init` makes a SHA-256 repository, and the quick start's first push failed. `git.ID` was `[20]byte`, in 221 files, and the width was in pack rows, ref tables, history, snapshot packs, path filters and 15 CBOR fields.
The bounds were that a SHA-1 repository's stored bytes do not grow, that its loop and full clone cost at most 3% more, and that a SHA-256 one's cost at most 15% more than that.

## The id

| option | |
|---|---|
| A type parameter | It would reach nearly every type, and compile everything twice. Not built. |
| 32 bytes and a byte for the hash | No ambiguity. But each struct with an id gains padding, and the zero id needs a rule. Not built. |
| **32 bytes, and SHA-1 is padded with zeros** | Chosen. It is comparable and a map key, and `git.ID{}` is "none" in both hashes, so no test of absence changed. |

The price is that a SHA-256 id which ends in 12 zero bytes would be taken for SHA-1. Content with such an id takes 2^96 tries, but a submodule's id can be made up. So `Check` and `ParseID` refuse one.
The zero id has no width, so whatever writes one is told the hash: listings, events, trees, and the hook that `kedge clone` runs.

Because an id knows its hash, little had to be passed down: a pack's writer takes the hash of its first object, a push's entry needs no field, and a fetch's trailer follows its wants.

## Stored files

Each tells its own width, with no byte more for SHA-1.

| file | how |
|---|---|
| pack | The footer's version. |
| ref table | The id's last 12 bytes come after the two varints, so what follows them has 0 or 20 bytes with SHA-1, and 12 or 44 with SHA-256. |
| history | A bit of the row's kind. |
| snapshot pack, filters, their notes | The length of the ids over their count. |
| CBOR | A byte string of either length. |

`Index.Hash` had been kept for this since format 5. It belongs to the name, which outlives a deletion, so the hash is in `Facts`.

## Who chooses

A repository that is created with no hash stays open until a push or a restore has an id. A platform that creates by the API, and whose agents then push from Git 3, so needs no change.
The log judges the hash before the old values, so the loser of a race is told the real reason. That rule binds entries of every format: a server that lags behind the level can send a SHA-1 push after a SHA-256 one. No logged verdict changes, since only format 9 can make the state that refuses.

**The first answer of protocol v2 names the hash.** It used to be a constant, sent at once. A warm replica still sends it with no read, unless the hash is open or a generation has closed. A cold one now loads first, so its clone waits for one more read of the index; that was not timed.
To confirm always would add a read to every loop. What is left is a name that comes back with the other hash on a server that has not heard: its next request is refused, and the retry works.

## Figures

Three runs of each, in turn, on 32 cores: the reference load with 10,000 commits and 20,000 refs, and a full clone every 2 s, for 15 s. Medians, with the range.

| | loop p50, ms | full clone p50, ms | servers' cores |
|---|---|---|---|
| ids of 20 bytes (9c23d8d1) | 117 (115–121) | 527 (449–532) | 5.5 (4.8–6.3) |
| ids of 32 bytes, SHA-1 (6e8cf991) | 114 (113–117) | 454 (436–486) | 4.5 (4.5–5.0) |
| later, with segments: SHA-1 (d0f2c3e7) | 115 (114–116) | 257 (255–260) | 5.1 (4.7–5.7) |
| the same build, SHA-256 | 115 (114–117) | 268 (255–287) | 5.2 (4.7–5.6) |

The wider id shows no cost. The runs differ by more than 3%, so that bound is not proven, and the lower figures are no gain. SHA-256 costs 0% in the loop and 4% in a full clone.
Packing the large lists of ids at the repository's width was planned, and is not needed by these figures. Memory did grow: a restore takes 368 bytes for each ref, not 288, so it may now have five eighths of `--memory`, and 2 GiB still takes any.

A second measurement took the servers' processor time for each request, with `kedge-lab cost --servers 2 --files 5000 --commits 5000 --refs 5000 --branches 1500 --duration 2s --tier fast`. Each side ran eight times, in turn with the other, six at once on five cores each. The host could not count instructions, and withheld processor time in every round. Medians in ms, with the range:

| | push | fetch | the two | full clone |
|---|---|---|--:|---|
| before the wider id (9c23d8d1) | 7.2 (5.3–10.8) | 4.0 (3.5–6.6) | 11.2 | 89 (81–104) |
| after it (6e8cf991) | 7.3 (6.8–7.6) | 4.0 (3.6–4.5) | 11.3 | 83 (79–96) |
| before the second hash (faa31b53) | 8.2 (6.0–9.2) | 3.4 (3.1–6.2) | 11.7 | 86 (80–99) |
| after it (d0f2c3e7) | 8.1 (6.9–9.1) | 3.5 (3.4–4.1) | 11.6 | 79 (73–86) |
| d826cbcf, SHA-1 | 8.1 (5.6–11.0) | 2.7 (2.5–4.4) | 10.8 | 82 (79–90) |
| d826cbcf, SHA-256 | 7.4 (7.0–8.8) | 3.0 (2.7–3.2) | 10.4 | 81 (78–97) |

By the medians, SHA-1's loop costs 0.7% more after the first commit and 0.3% less after the second, and its full clone no more. SHA-256 costs no more than SHA-1, except 8% in a fetch by itself. The spread is still far over 3%, so a cost that small cannot be ruled out.

## Wrong guesses

- **SHA-256 first, for a Git before 2.41.** Such a Git cannot push SHA-256 to an offer that begins with SHA-1, and works either way with the other order. But the lab's client imitates Git 2.39, and failed on the 64 zeros. Others' tools may too. SHA-1 now always comes first (79543290), and that Git needs the repository created for it.
- **That the compiler would find every use.** Three were silent: a mirror's record in gob, which now has a reader for the old arrays; a note that was decoded from the start of a longer one; and `copy` into the bytes that an id returns.
- **That 64 digits are an id.** In a SHA-1 repository they may be a branch's name, and in a SHA-256 one 40 digits are a prefix. Revisions are parsed by the repository's hash.

## Tests

The build tag `sha256` gives the existing tests, the simulation, the benchmark and the drills that hash. The lab's own id is an array of either length, so its SHA-1 figures compare with earlier ones.
That found: `kedge clone` leaving every such clone to Git; 40 zeros for its hook; a mirror's cut-over, and its check of bans, with a cache of the wrong hash; and a log's cursor of over 32 KiB.

CI repeats the tests against Git 2.56, 32 schedules of each kind and the short drills with the tag. A run of the product's packages with it failed in eight tests, each for an assumption of its own: a length of 40 digits, a request that named no hash, an old format, or the order of Git's configuration.
`internal/server/api`, the rest of `lab/e2e` and some of the lab's own packages did not finish in that run. One test of LFS failed only with conda-forge's git-lfs.
The long drills ran once, on a starved machine. `floods` ran out of time. In `segments` and `brief-outages`, a listing outlasted the 3 s retention window, and the recorder read the push's refusal as a wrong old value. That has nothing to do with the hash, and the recorder now tells the two apart. The three then passed, run by themselves.

| what was asked | evidence |
|---|---|
| Everything works in both. | The runs above, and [an independent check](../reviews/sha256-checked.md) on the real programs. |
| Mixing is refused, and changes nothing. A name may come back with the other hash. | `TestHashesDoNotMix`, `TestOneOfTwoFirstPushesChoosesTheHash`, `TestCommandsCarryAHashAndMixNone`, `TestMoveKeepsTheHashOfAnEmptyRepositoryAndOfASuccessor`. When Git itself stops a push, its message names neither hash. |
| Five libraries push to a new name as before. | `TestOnlyGitItselfIsOfferedTwoHashes`, and the check ran each. [Dulwich cannot add a ref to a SHA-256 repository.](../bugs/fixed/hashes-meet-roughly.md) |
| SHA-1's stored bytes do not grow. | In the check, every file had its old size but the pack, which has since gained its graph: 0.04% in all. |
| The bounds of 3% and 15%. | [Met by the medians](#figures). The first is within the noise. |
| Derived files are used in both. | The drill `derived-files` fails unless each kind was used, and passes with the tag. |
| The quick start works with Git 3's default, and the manual tells CI which hash to give. | A first push and a clone of a SHA-256 repository with Git 2.56. [The manual](../../docs/git.md#sha-1-and-sha-256). |
