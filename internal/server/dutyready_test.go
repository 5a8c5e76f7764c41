package server

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func (f *dutyFleet) countUnready() (count int) {
	for i := range dutyServers {
		request := must(http.NewRequestWithContext(f.Context(), http.MethodGet, fmt.Sprintf("http://s%d/readyz", i), nil))
		request.Close = true
		response := must((&http.Transport{DialContext: f.dial}).RoundTrip(request))
		response.Body.Close()
		if response.StatusCode != http.StatusOK {
			count++
		}
	}
	return count
}

func TestServerThatStandsAsideIsReadyOnlyIfTooFewOthersWouldBe(t *testing.T) {
	readsOfData := storeFault{ops: storeFaults["reads fail"].ops, prefix: "data/"}
	for _, c := range []struct {
		fault            storeFault
		servers, unready int
	}{
		{readsOfData, 1, 1},
		{storeFaults["writes fail"], 2, 2},
		{storeFaults["writes fail"], 4, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := startDutyFleet(t)
			f.strike(c.servers, c.fault.hook)
			defer f.strike(dutyServers, nil)
			for n := 0; f.left.Load() < int64(c.servers); n++ {
				if n == 300 {
					t.Fatalf("%+v: only %d stand aside", c, f.left.Load())
				}
				f.succeeds("PUT", fmt.Sprint("repos/acme/r", n), "")
				f.succeeds("POST", fmt.Sprint("repos/acme/r", n, "/commits"), commitOf("first"))
				f.succeeds("POST", fmt.Sprint("repos/acme/r", n, "/gc"), "")
				time.Sleep(time.Second)
			}
			time.Sleep(10 * time.Second)
			if unready := f.countUnready(); unready != c.unready {
				t.Errorf("%+v: %d are not ready", c, unready)
			}
			f.strike(dutyServers, nil)
			time.Sleep(15 * time.Second)
			if unready := f.countUnready(); unready > 0 {
				t.Errorf("%+v: %d are not ready once the store serves them", c, unready)
			}
		})
	}
}
