# Attributes are heeded, and merges follow the renames that are certain

Topic: around Git.

## The problem

Merges guessed at `.gitattributes` by the last name of each pattern, and we thought that erring towards a conflict was harmless. An independent check
showed that `vendor/* binary` made every merge within a file conflict. Diffs, searches and archives ignored the file.

## Choices

- **One package, `git/attributes`.** Git's matcher backtracks. Ours advances a set of places over the path, so a pattern costs at most its length times the path's.
  Rules that spell out a name are found by it, since Git LFS writes thousands. It agreed with `git check-attr` on 120,000 generated paths, half for each of Git 2.39 and 2.56.
- **Whose rules.** Git reads them from its work tree, and a bare repository has none. We take what a developer would have checked out: the branch in a landing, the newer commit in a diff.
- **A driver that is not built in** merges by line, as in a Git with no configuration. It used to be a conflict.
- **Where Gits differ,** there is no oracle. We skip a byte-order mark, as a work tree does. Plain `UTF-16` is little-endian, as with glibc; the Git 2.56 that we compared with wrote big-endian.
  `git grep '^ ?$'` also reported a line after a file's last, and we do not.

## What generated landings showed

We expected the refusals to be about attributes. Of 54 landings that Git made, we refused 18, and all for one old rule: a file that both sides deleted was a conflict
if either had added any file. A branch meets that once its first commit has landed by squash.

Git breaks ties among renames by the order of its own walk, which we did not want to copy. So a lost file is followed only if one file can be its new version,
and no other deleted file can be that one's old version. If none can, it was deleted. Then none of the 54 was refused.

| with new seeds | all | clean for Git | refused | wrong |
|---|--:|--:|--:|--:|
| landings by merge, squash and rebase; Git 2.56 | 600 | 327 | 18 | 0 |
| lines; this and the rest half for each Git | 16,000 | 10,880 | 35 | 0 |
| `merge=union` | 16,000 | 16,000 | 31 | 0 |
| trees, with many equal files and moved folders | 15,999 | 13,186 | 892 | 0 |

Renamed folders, ties and several merge bases are still conflicts.

## Time

A tree of 40,000 files with 5,200 rules, through the API, warm, in one run on a busy machine: a search took 0.6 s, an archive 1.0 s, and
a comparison that merges 1,000 renamed and edited files 0.03 s.
