package console

import "encoding/json"

// cluster shows an empty page, which static/cluster.js fills from reports.
func (v *visit) cluster() error {
	return v.show("cluster", frame{Title: "Cluster", Tab: "cluster"}, nil)
}

func (v *visit) clusterReport() error {
	if err := v.enter(v.watchers); err != nil {
		return err
	}
	v.w.Header().Set("Content-Type", "application/json")
	return json.NewEncoder(v.w).Encode(v.Surveyor.Report())
}
