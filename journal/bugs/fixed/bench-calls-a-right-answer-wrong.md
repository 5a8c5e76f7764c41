# The benchmark could call a right answer wrong

2027-01-08. **Fixed.** Class: test.

- **Found by:** An independent check.
- **Showed:** Two runs of 8fbd709 reported seven wrong answers. The first of each was a ref that real Git seemed not to have been listed. The disk was probably full.
- **Cause:** Git exits 0 when it cannot write `FETCH_HEAD`, and the benchmark read an empty file as a missing ref.
- **Fix:** A ref is missing only if Git says that it could not find it. An empty or cut file, a file that cannot be read, and Git's own lack of disk, memory or processes
  are counted as failures of the benchmark's machine, and are reported apart.
- **Test:** `TestFullDiskIsToldFromAMissingRef` in `lab/bench`.
