package control

// Limits bound what the store does in a second. Zero is no limit.
type Limits struct {
	// ConnectionBytes is how fast a body moves, in either direction.
	ConnectionBytes int `json:"connection_bytes"`
	// A prefix is the first three parts of a key. Requests beyond its limits get
	// 503 SlowDown.
	PrefixReads  int `json:"prefix_reads"`
	PrefixWrites int `json:"prefix_writes"`
	// Shards, if over one, is how many stores share the keys under data/, and so the limits of those prefixes.
	Shards int `json:"shards,omitempty"`
	// Conflicts makes a conditional write fail with 409 if it overlaps one of its key that wins.
	Conflicts bool `json:"conflicts,omitempty"`
}

// S3Limits are what Amazon documents for S3.
var S3Limits = Limits{ConnectionBytes: 90_000_000, PrefixReads: 5500, PrefixWrites: 3500, Conflicts: true}
