package replica

// FillBlobBudget does what slow clients can do to the memory for large blobs.
func (r *Replica) FillBlobBudget() { r.set.rangeReads.blobBudget.bytes.Add(maxBlobBudgetBytes) }
