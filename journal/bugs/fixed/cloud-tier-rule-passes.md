# A lifecycle rule that moves objects to a cloud tier was accepted

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check, with `cloud-tier-rule-passes.py`. It staged the rule with a proxy, and no real Ceph was tried.
- **Showed:** With a rule that moves objects to the class `CLOUDTIER`, a server started and `kedge bucket check` passed. Ceph deletes an object that it moves to such a tier.
- **Cause:** Every class but two of AWS's was taken for safe. Ceph's operators name their own classes.
- **Fix:** Only the classes that are known to be read at once pass. A rule with any other is refused, and the error names the class.
- **Test:** `TestProbeRefusesTheLifecycleRulesThatLoseData`.
- **Cost:** A rule that moves objects to a harmless class of the operator's own is refused too, since S3's interface does not tell the two apart.
