# A pass does not report the source's loss of a file that the copy has

2027-01-09. **Open.** Class: wrong answer.

- **Found by:** A review of `TestCopyNeverGetsWorse`.
- **Showed:** The source loses or damages a pack, an LFS object or a pin. The copy keeps its own, and passes succeed. `kedge verify` finds it, and `kedge repair` puts it back.
- **Cause:** A pass lists only indexes and the cluster's keys, and reads only files that the copy lacks.
- **Fix:** None. To find a loss each pass would list every file of 3 million repositories, and to find damage it would read them all. The copy would then be hours old in place of seconds. Neither was built.
- **Test:** `TestPassReportsTheLossOfAFileThatItHasCopied` in `bucketcopy` is expected to fail.
