package replica_test

import (
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/replica"
)

// warmAlone is its own only warm peer.
type warmAlone struct{ replica.Peers }

func (p warmAlone) WarmPeers(string) []cluster.Member { return []cluster.Member{p.Self()} }

// The listing waits for a read of the index, and the fetch that follows it should then find the bytes here.
func TestListingARefReadsItsModestPushAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		writer := start(t, store)
		reader := startAmong(t, store, 0, warmAlone{writer.peers})
		var asset blob
		for i := range 6 {
			asset = writer.push(newBlob(byte(i), 100+i/5*2*bucket.StripeBytes))
			reader.confirm().Release()
		}
		if !reader.Busy() {
			t.Fatal("the repository is not busy")
		}
		reader.Prefetch([]string{asset.ref()})
		synctest.Wait()
		reads := reader.count(packReads)
		reader.serves(asset)
		if reads.Load() > 0 {
			t.Errorf("the fetch made %d reads of the pack, want none", reads.Load())
		}
	})
}
