package replica

import (
	"context"
	"io"

	"kedge.dev/kedge/internal/cluster"
)

// alone is a cluster of one, with no network.
type alone struct{}

func (alone) Self() cluster.Member              { return cluster.Member{Name: "alone"} }
func (a alone) Rank(string) []cluster.Member    { return []cluster.Member{a.Self()} }
func (alone) WarmPeers(string) []cluster.Member { return nil }
func (alone) Isolated() bool                    { return false }
func (alone) Suspect(cluster.Member)            {}
func (alone) SetWarm(string, bool)              {}
func (alone) Hint(string, uint64)               {}

func (alone) Ping(context.Context, cluster.Member) error { return cluster.ErrUnreachable }

func (alone) Call(context.Context, cluster.Member, string, []byte) ([]byte, error) {
	return nil, cluster.ErrUnreachable
}

func (alone) Stream(context.Context, cluster.Member, string, []byte) (io.ReadCloser, error) {
	return nil, cluster.ErrUnreachable
}

func (alone) Handle(string, func(context.Context, cluster.Member, []byte) ([]byte, error)) {}

func (alone) HandleStream(string, func(context.Context, cluster.Member, []byte, io.Writer) error) {}
