# `.gitmodules` is read as every build of Git reads it

Topic: refs and objects.

2027-01-05. This stands.

## The problem

Kedge refuses submodule settings that attack whoever clones, so it must find the settings that Git finds. An independent
check hid one with the byte 0xff. Where C's `char` is signed, as on x86, Git takes that byte in a blob for the end of the
file, but reads on if it follows a carriage return or a backslash. From a file, or on Linux for ARM, it is an ordinary byte.
So one blob has two meanings. The test against `git fsck` had missed this, because it compared only verdicts and never
tried that byte.

## Options

- **Refuse the byte.** It is one line, but would refuse a harmless file saved as UTF-16, which begins with it, or with a
  Latin-1 comment. Whoever then admitted the file would admit what it hides.
- **Read the file both ways, and check all that either finds** (chosen). The second reading is made only if the byte is there.

## Evidence

`TestConfigAgainstGit` compares every variable and value with `git config --list`, for a blob and for a file, on 700 mutated
texts. One run of 12,000 each against Git 2.39 and 2.55 on x86 found no difference, apart from which white space is kept
inside a value, on which those two differ and no check depends. Writing it showed one more fault: quoted blanks at the end of
a value had been dropped.

A run of mutated URLs against `git fsck` left one known difference. Git 2.55 rejects an HTTP URL with a broken `%` escape, or
whose `..` climbs above its host. Git 2.39 accepts both, and so does Kedge: neither runs a command or changes the host.
