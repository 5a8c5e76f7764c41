# Damaged limits were copied over the good ones

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the backup and recovery.
- **Showed:** After `limits/table` was cut short and copied, `kedge limits` failed on the copy. A damaged age counter failed `gc` there.
- **Cause:** The copier copied such keys unchecked.
- **Fix:** The limits carry a stamp, so the copier holds a table that is damaged, older or made anew.
- **Test:** `TestCopyNeverGetsWorse`, `TestEditsOfTheClustersKeysAreCopied`.
- **Cost:** Up to 1.3 KB more in the table. An older server lists the stamp as an empty account, `table:`.
