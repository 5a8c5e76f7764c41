package browse

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/attributes"
	"kedge.dev/kedge/internal/log/refs"
)

const (
	tagPrefix = "refs/tags/"
	// As in Git, a commit is described by the best of the first maxDescribingTags in its history.
	maxDescribingTags = 10
)

// eachRef visits the refs that the caller sees under a prefix, in order.
func eachRef(r *Repository, prefix string, visit func(refs.Ref) error) error {
	for q := (RefQuery{Prefix: prefix, Limit: 10_000}); ; {
		keptBytes := r.keptBytes
		page, more, err := r.Refs(q)
		r.keptBytes = keptBytes
		for i := 0; err == nil && i < len(page); i++ {
			err = visit(page[i])
		}
		if err != nil || !more {
			return err
		}
		q.After = page[len(page)-1].Name
	}
}

// decorationOf lists the refs at a commit, as git log --decorate does.
func decorationOf(r *Repository, id git.ID) (string, error) {
	var head, names []string
	err := eachRef(r, "refs/", func(ref refs.Ref) error {
		if cmp.Or(ref.Peeled, ref.ID) != id {
			return nil
		}
		switch kind, name, _ := strings.Cut(strings.TrimPrefix(ref.Name, "refs/"), "/"); {
		case ref.Name == r.DefaultBranch():
			head = []string{"HEAD -> " + name}
		case kind == "tags":
			names = append(names, "tag: "+name)
		case kind == "heads" || kind == "remotes":
			names = append(names, name)
		default:
			names = append(names, ref.Name)
		}
		return r.keep(len(ref.Name))
	})
	slices.Reverse(names)
	return strings.Join(append(head, names...), ", "), err
}

// A describeQuery has the options of git describe.
type describeQuery struct {
	lightweight    bool
	digits         int
	match, exclude []string
}

// A label is the tag that names a commit. A lightweight one has the time -1.
type label struct {
	name string
	time int64
	// distance counts the commits that have been walked and are not in its history.
	distance int
}

// labelsOf returns the newest tag of each commit, of those that a query allows.
func labelsOf(r *Repository, q describeQuery) (map[git.ID]label, error) {
	labels, matches, excludes := make(map[git.ID]label), attributes.Globs(q.match), attributes.Globs(q.exclude)
	return labels, eachRef(r, tagPrefix, func(ref refs.Ref) error {
		l, annotated := label{name: strings.TrimPrefix(ref.Name, tagPrefix), time: -1}, !ref.Peeled.IsZero()
		if (!annotated && !q.lightweight) || excludes(l.name) || (q.match != nil && !matches(l.name)) {
			return cost.Check(r.ctx)
		}
		if annotated {
			body, err := r.metadata(ref.ID)
			tag, errParse := git.ParseTag(body)
			if err := cmp.Or(err, errParse); err != nil {
				return err
			}
			l.time = tag.Tagger.Time()
		}
		if other, taken := labels[cmp.Or(ref.Peeled, ref.ID)]; !taken || l.time > other.time {
			labels[cmp.Or(ref.Peeled, ref.ID)] = l
		}
		return r.keep(len(l.name))
	})
}

// describeCommit names a commit by the nearest tag, as git describe does. With no tag it returns nothing.
func describeCommit(r *Repository, id git.ID, q describeQuery) (string, error) {
	labels, err := labelsOf(r, q)
	if err != nil || len(labels) == 0 {
		return "", err
	}
	best, err := nearestTag(r, id, labels)
	if best.distance == 0 || q.digits == 0 {
		return best.name, err
	}
	return fmt.Sprintf("%s-%d-g%.*s", best.name, best.distance, max(q.digits, 4), id), err
}

// nearestTag walks from a commit, newest first, until all that is left is in the history of the label that leaves out the fewest.
func nearestTag(r *Repository, id git.ID, labels map[git.ID]label) (best label, _ error) {
	type dated struct {
		id      git.ID
		time    int64
		parents []git.ID
	}
	var found []label
	// under has a bit for each found label whose history a commit is in.
	under := make(map[git.ID]uint)
	// The next commit is last. The first is a stand-in for a child of id.
	for queue := []dated{{parents: []git.ID{id}}}; len(queue) > 0; {
		c := queue[len(queue)-1]
		queue = queue[:len(queue)-1]
		if l, ok := labels[c.id]; ok && len(found) < maxDescribingTags {
			under[c.id] |= 1 << len(found)
			l.distance = len(under) - len(queue) - 1
			found = append(found, l)
		}
		var bestBit uint
		best, bestBit = countAgainst(found, under[c.id])
		for _, parent := range c.parents {
			if _, seen := under[parent]; !seen {
				body, err := r.metadata(parent)
				next, errParse := git.ParseCommit(body)
				if err := cmp.Or(err, errParse, r.keep(0)); err != nil {
					return label{}, err
				}
				place, _ := slices.BinarySearchFunc(queue, next.Time, func(d dated, time int64) int { return cmp.Compare(d.time, time) })
				queue = slices.Insert(queue, place, dated{parent, next.Time, next.Parents})
			}
			under[parent] |= under[c.id]
		}
		if !slices.ContainsFunc(queue, func(d dated) bool { return under[d.id]&bestBit == 0 }) {
			break
		}
		if err := cost.Check(r.ctx); err != nil {
			return label{}, err
		}
	}
	return best, nil
}

// countAgainst adds a commit to the distance of each label that it is not under, and returns the nearest and its bit.
func countAgainst(labels []label, under uint) (best label, bit uint) {
	for i := range labels {
		if under&(1<<i) == 0 {
			labels[i].distance++
		}
		if i == 0 || labels[i].distance < best.distance {
			best, bit = labels[i], 1<<i
		}
	}
	return best, bit
}
