package replica

// FillBlobBudget does what slow clients can do to the memory for large blobs.
func (c *Replica) FillBlobBudget() { c.set.rangeReads.blobBudget.bytes.Add(maxBlobBudgetBytes) }
