package limit

import "context"

// Settle writes the table again as it is. No swap that a failed [Keeper.Set] has sent can then succeed.
func (k *Keeper) Settle(ctx context.Context) error { return k.sync(ctx, func(Table) {}) }
