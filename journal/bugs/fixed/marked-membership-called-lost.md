# `verify` said that a fork had lost a pin that it still had

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** [A review](../../reviews/checked-pins-and-the-queue.md).
- **Showed:** If the fork was put back just as its membership was marked.
- **Cause:** It asked whether a push may rest on the membership.
- **Fix:** It asks whether the membership is there. Releases count every one that is.
- **Test:** `TestForkWithAMarkedMembershipIsSound` in `maintain`.
- **Cost:** None.
