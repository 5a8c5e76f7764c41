package upload

// maxSearchedRefs bounds the refs that are gone through to find a fetch's wants. That many cost far less than a read of the index.
const maxSearchedRefs = 1024

// AsksOnlyForListed reports whether a request is a fetch that wants only values of refs which a listing of repo has shown, given
// that listing's prefixes. It may say no of a long listing, and does so on any error.
func (r *Request) AsksOnlyForListed(repo Repository, prefixes []string) bool {
	if r.Command != CommandFetch || len(r.wants) == 0 || len(r.wants) > maxSearchedRefs || len(r.excludedRefs) > 0 {
		return false
	}
	missing := setOf(r.wants)
	prefixes = disjoint(prefixes)
	if listsHead(prefixes) {
		head, _, err := repo.Ref(repo.DefaultBranch())
		if err != nil {
			return false
		}
		delete(missing, head.ID)
	}
	searched := 0
	for _, prefix := range prefixes {
		if len(missing) == 0 || !mayHaveRefs(prefix) {
			continue
		}
		for ref, err := range repo.Refs(prefix, prefix) {
			searched++
			if err != nil || searched > maxSearchedRefs {
				return false
			}
			delete(missing, ref.ID)
			if len(missing) == 0 {
				break
			}
		}
	}
	return len(missing) == 0
}

// maxIncrementalWants are few enough to be looked up in turn.
const maxIncrementalWants = 16

// IsIncremental reports whether a request asks for a few objects, for a client that has whole history and names some of it.
// Its answer depends on no ref but the tags.
func (r *Request) IsIncremental() bool {
	isFew := len(r.wants) > 0 && len(r.wants) <= maxIncrementalWants
	return r.version == 2 && r.Command == CommandFetch && isFew && len(r.haves) > 0 && len(r.shallows) == 0 && !r.deepens() && !r.waitForDone
}
