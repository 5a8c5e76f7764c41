# A server refuses a store that lists out of order, or lets a missing key match

Topic: storage and the cluster.

An independent check started servers on two stores that `kedge bucket check` rejects. On SeaweedFS 4.18 a paged list of repositories left one out.
MinIO of January 2025 accepts `If-Match` on a missing key, and a swap that wins is our proof that the store is the same one. We saw both flaws on the real programs.

| store | to be right on it | why not |
|---|---|---|
| SeaweedFS | Read the whole listing, and sort it. | One page would cost a listing of all 3 million repositories. |
| MinIO | Read the key before each swap, and the cluster's id after it. | Two more reads in each commit, and still not atomic. No key could ever be both swapped and deleted. |

Neither was built. The probe at start now looks for both flaws. The listing's check runs beside the races, and the other adds one write.
Both real stores are refused with the reason. Ceph, versitygw, the stand-in and a folder pass.

A server still skips the other checks of `kedge bucket check`: large objects, a thousand keys, odd names, clocks, metadata and the checksum.
