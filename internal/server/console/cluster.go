package console

import (
	"encoding/json"

	"kedge.dev/kedge/internal/base/cost"
)

// cluster shows an empty page, which static/cluster.js fills from reports.
func (v *visit) cluster() error {
	return v.show("cluster", frame{Title: "Cluster", Tab: "cluster"}, nil)
}

func (v *visit) clusterReport() error {
	cost.Of(v.ctx).Pause() // It waits for peers.
	v.w.Header().Set("Content-Type", "application/json")
	return json.NewEncoder(v.w).Encode(v.Surveyor.Report())
}
