package replica

// Outdates reports whether this server knows of something since a snapshot, other than pushes, that could forbid an answer from it. It reads nothing.
//
// A ban, a deletion and a restore each close the generation, and the index shows that before the replica has applied them.
func (r *Replica) Outdates(s *Snapshot) bool {
	p := r.log.observe()
	if s.replica != r || p.current == nil || !p.current.state.Continues(s.State) || r.set.fence.IsHeld(r.repo) {
		return true
	}
	return p.head.Index.Generation != s.Head.Index.Generation || p.current.state.Settings.Revision != s.Settings.Revision
}
