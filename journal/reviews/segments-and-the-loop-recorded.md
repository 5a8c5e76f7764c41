# The recorders on segments and the new loop

2027-01-10. A model that wrote none of the code ran both recorders on 03a58cd8, once for each new seed. Four runs had segments of 128 KiB, so that their histories were sealed.

| recorder | seed | result |
|---|---|---|
| the first | 99201, 99202 | held |
| the second | 99203, 99204 | held |
| the second, with many purges | 99206 | held |
| the same | 99205 | **failed** `refused-is-final`, in 2 of 770 |
| the second, in a rolling upgrade | 99207 | **failed** `owner-hook`, in 6 of 14,313 |

In 99205 a push was sent twice. One copy applied, and the other was refused by a server whose store was silent. The guarantees allow that, and the recorder's rule did not. In 99207 an owner's hook was added through a new server, and missed five events through old ones in the next 1.7 s. Its answer had said that five servers were unheard, and the changelog now warns of it. Neither seed was run again.

The recorders' own fetches do not meet a kept listing, so they give no verdict on that beside a purge.

The second recorder was then changed to excuse that one reason, and to wait 30 s for a hook if any server is unheard. Nobody else has checked those two changes. With them, the rolling upgrade held in the new seed 99307.

All 241 scripts of fixed faults hold. Of the 31 of known bugs, 23 hold, among them all those of losses, holes and wrong answers.
