package control

import "time"

// Counts measure traffic. Bytes are those of request and response bodies.
type Counts struct {
	Requests int64 `json:"requests"`
	BytesIn  int64 `json:"bytes_in"`
	BytesOut int64 `json:"bytes_out"`
	// SlowDowns are the requests that were over a prefix's limit.
	SlowDowns int64 `json:"slow_downs"`
}

// Add returns the sum of c and d.
func (c Counts) Add(d Counts) Counts {
	return Counts{c.Requests + d.Requests, c.BytesIn + d.BytesIn, c.BytesOut + d.BytesOut, c.SlowDowns + d.SlowDowns}
}

// Sub returns the traffic since the earlier counts d.
func (c Counts) Sub(d Counts) Counts {
	return Counts{c.Requests - d.Requests, c.BytesIn - d.BytesIn, c.BytesOut - d.BytesOut, c.SlowDowns - d.SlowDowns}
}

// Stats count the S3 requests since the store started, failed ones included.
type Stats struct {
	Total    Counts            `json:"total"`
	ByOp     map[Op]Counts     `json:"by_op"`
	ByClient map[string]Counts `json:"by_client"`
	// ByPrefix has the prefixes given to Watch, each since it was given.
	ByPrefix map[string]Counts `json:"by_prefix"`
	// Busiest is the key that was read most in the last whole second.
	Busiest KeyReads `json:"busiest"`
}

// KeyReads counts the reads of one key.
type KeyReads struct {
	Key   string `json:"key"`
	Reads int    `json:"reads"`
}

// Usage is what is stored under a prefix.
type Usage struct {
	Objects int64 `json:"objects"`
	Bytes   int64 `json:"bytes"`
	// Uploads counts unfinished multipart uploads. Bytes leaves them out.
	Uploads int64 `json:"uploads"`
}

// A Write is one request that changed the store, or tried to.
type Write struct {
	Began time.Time `json:"began"`
	Op    Op        `json:"op"`
	Key   string    `json:"key"`
	Bytes int64     `json:"bytes"`
	// Took leaves out the wait for the request's body. Disk is the part of it that
	// went on storing, which includes waiting for an earlier write of the same key.
	Took Duration `json:"took"`
	Disk Duration `json:"disk"`
}
