package replica_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/replica"
)

// A comparing server can ask the others only whether they keep up.
type comparing struct {
	replica.Peers
	self     cluster.Member
	handlers map[cluster.Member]handler
	all      []cluster.Member
}

func (c comparing) Self() cluster.Member              { return c.self }
func (c comparing) Rank(string) []cluster.Member      { return []cluster.Member{c.self} }
func (c comparing) WarmPeers(string) []cluster.Member { return c.all }

func (c comparing) Handle(name string, h handler) {
	if name == "keeps-up" {
		c.handlers[c.self] = h
	}
}

func (c comparing) Call(ctx context.Context, to cluster.Member, name string, body []byte) ([]byte, error) {
	if name != "keeps-up" {
		return nil, cluster.ErrUnreachable
	}
	return c.handlers[to](ctx, c.self, body)
}

func TestServerIsLeftBehindOnlyIfMostOthersKeepUp(t *testing.T) {
	for _, c := range []struct{ servers, stuck, want int }{{4, 1, 1}, {2, 1, 1}, {5, 2, 2}, {4, 3, 0}, {4, 4, 0}, {1, 1, 0}} {
		synctest.Test(t, func(t *testing.T) {
			store := buckettest.NewMemory()
			writer, handlers := start(t, store), map[cluster.Member]handler{}
			writer.push(newBlob(1, 100))
			var (
				members []cluster.Member
				servers []*server
			)
			for i := range c.servers {
				members = append(members, cluster.Member{Name: fmt.Sprint("s", i)})
			}
			for _, m := range members {
				servers = append(servers, startAmong(t, store, 0, comparing{writer.peers, m, handlers, members}))
				servers[len(servers)-1].confirm().Release()
			}
			leftAfter := func(d time.Duration) int {
				for begun := time.Now(); time.Since(begun) < d; time.Sleep(250 * time.Millisecond) {
					writer.tick()
					writer.tick() // The index carries only the last record.
					for _, s := range servers {
						must(s.ConfirmHead(t.Context()))
					}
				}
				return len(slices.DeleteFunc(slices.Clone(servers), func(s *server) bool { return !s.set.IsLeftBehind() }))
			}
			leftAfter(2 * time.Second)
			var held []func()
			for _, s := range servers[:c.stuck] {
				held = append(held, s.holdBack(func(call buckettest.Call) bool { return call.Op == buckettest.ReadAt }))
			}
			early, late := leftAfter(4*time.Second), leftAfter(4*time.Second)
			for _, letGo := range held {
				letGo()
			}
			if after := leftAfter(6 * time.Second); early != 0 || late != c.want || after != 0 {
				t.Errorf("%+v: %d are left behind after 4 s, %d after 8, and %d once all keep up", c, early, late, after)
			}
		})
	}
}
