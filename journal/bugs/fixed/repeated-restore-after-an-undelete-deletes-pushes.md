# After an undelete, a repeated restore deleted the pushes since the first

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check.
- **Showed:** `import --replace`, a push, a deletion and an undelete, and then the same `import --replace`. It exited with 0, rewound `main`, and deleted the later branch.
- **Cause:** A deleted repository did not keep the position and the digest of its last restore.
- **Fix:** It keeps both, and an undelete under any name brings them back. The position moves with the past.
- **Test:** `TestUndeleteRemembersTheLastRestore` in `internal/admin`.
