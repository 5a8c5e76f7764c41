package fork

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A Claim is files that a repository keeps for its forks: a pin, or holds of format 4.
type Claim struct {
	Files wal.FileSet
	// It has a pin or holders.
	pin     wal.PinName
	holders []wal.Holder
}

// Claims returns those on the files of a repository, whose state must have been confirmed before the call.
// With an error that wraps [wal.ErrFormat], it returns those that it could read.
func (s *Service) Claims(ctx context.Context, state *wal.State) (claims []Claim, _ error) {
	// A hold is released only after its fork has a pin, so the pins are listed last.
	shares, damage := s.holds(ctx, state)
	if damage != nil && !errors.Is(damage, wal.ErrFormat) {
		return nil, damage
	}
	for _, share := range shares {
		claims = append(claims, Claim{Files: wal.FileSet{Keys: share.Keys, LFSBefore: share.Latest}, holders: share.Holders})
	}
	names, err := s.pinsOn(ctx, state.Repo)
	if err != nil {
		return nil, err
	}
	pins, damages := make([]Claim, len(names)), make([]error, len(names))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	for i, name := range names {
		group.Go(func() error {
			p, err := s.readPin(ctx, name)
			pins[i] = Claim{Files: p.Files, pin: name}
			if errors.Is(err, wal.ErrFormat) {
				damages[i], err = err, nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return append(claims, pins...), cmp.Or(damage, cmp.Or(damages...))
}

func (s *Service) pinsOn(ctx context.Context, owner wal.Repo) (names []wal.PinName, _ error) {
	for o, err := range bucket.Objects(ctx, s.Bucket, owner.PinPrefix(), "") {
		if err != nil {
			return nil, err
		}
		if wal.IsDataKey(o.Key) {
			names = append(names, wal.PinName{Owner: owner, ID: path.Base(o.Key)})
		}
	}
	return names, nil
}

// Members returns the forks that a claim is for. There may be a million.
func (s *Service) Members(ctx context.Context, c Claim) (forks []wal.Repo, _ error) {
	for _, holder := range c.holders {
		forks = append(forks, holder.Repo)
	}
	if c.holders != nil {
		return forks, nil
	}
	for o, err := range bucket.Objects(ctx, s.Bucket, c.pin.MemberPrefix(), "") {
		if err != nil {
			return nil, err
		}
		if m, ok := c.pin.ParseMemberKey(o.Key); ok {
			forks = append(forks, m.Fork.Repo)
		}
	}
	return slices.Compact(forks), nil
}

// Borrowers returns the forks that have a membership, or a stored hold, on a repository's files.
func (s *Service) Borrowers(ctx context.Context, owner wal.Repo) (forks []wal.Repo, _ error) {
	claims, err := s.Claims(ctx, wal.NewState(owner))
	for i := 0; i < len(claims) && err == nil; i++ {
		var members []wal.Repo
		members, err = s.Members(ctx, claims[i])
		forks = append(forks, members...)
	}
	slices.Sort(forks)
	return slices.Compact(forks), err
}

// Charge divides files that a repository no longer uses among the other owners whose forks keep them. A file
// that a fork of its own owner keeps is charged to nobody, and any other to the forks of the first claim that has it.
func (s *Service) Charge(ctx context.Context, repo wal.Repo, claims []Claim, unused []bucket.Info) (map[string]int64, error) {
	ownerOf := func(r wal.Repo) string { return path.Dir(string(r)) }
	keeps := func(c Claim) func(bucket.Info) bool {
		return func(o bucket.Info) bool {
			if k, isLFS := repo.ParseLFSKey(o.Key); isLFS {
				return c.Files.Has(k.LFSPrefix()) && k.Stamp < c.Files.Before(k.LFSPrefix())
			}
			return c.Files.Has(o.Key)
		}
	}
	members := make([][]wal.Repo, len(claims))
	for i, c := range claims {
		if !slices.ContainsFunc(unused, keeps(c)) {
			continue
		}
		var err error
		if members[i], err = s.Members(ctx, c); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(members[i], func(fork wal.Repo) bool { return ownerOf(fork) == ownerOf(repo) }) {
			unused, members[i] = slices.DeleteFunc(unused, keeps(c)), nil
		}
	}
	charged := map[string]int64{}
	for i, c := range claims {
		if len(members[i]) == 0 {
			continue
		}
		var bytes int64
		for _, o := range unused {
			if keeps(c)(o) {
				bytes += o.Size
			}
		}
		unused = slices.DeleteFunc(unused, keeps(c))
		for _, fork := range members[i] {
			charged[ownerOf(fork)] += bytes / int64(len(members[i]))
		}
	}
	return charged, nil
}
