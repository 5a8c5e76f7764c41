package replica

// PresentIfBusy returns the replica as it is, or nil unless it is following a stream of commits. The snapshot may be stale,
// or rest on a peer's word. The caller must Release it.
func (r *Replica) PresentIfBusy() *Snapshot {
	v := r.log.presentIfBusy()
	if v == nil {
		return nil
	}
	s := r.snapshotOf(v)
	if s.isCollecting() { // No snapshot would uphold it.
		s.Release()
		return nil
	}
	return s
}

// Upholds reports whether s has every object of an earlier snapshot from [Replica.PresentIfBusy], and the same tags.
// A pack of given commits can then be made from either.
func (s *Snapshot) Upholds(earlier *Snapshot) bool {
	return keepsLiveObjects(earlier.State, s.State) && s.RefStats.TagsVersion == earlier.RefStats.TagsVersion
}

// isCollecting reports whether some packs are condemned. Their objects can go though no generation closes.
func (s *Snapshot) isCollecting() bool { return s.current.packs.live != s.current.packs.all }
