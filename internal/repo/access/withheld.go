package access

// MayReadWithheld reports whether the caller is given what a mirror has dropped, after the retention window.
func (c *Caller) MayReadWithheld() bool { return c.Grant != nil && c.administers() }
