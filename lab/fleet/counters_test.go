package fleet

import (
	"bufio"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// counters adds up, over all servers, the metrics that -metrics names.
func (f *fleet) counters() map[string]float64 {
	sums, wanted := map[string]float64{}, regexp.MustCompile(f.metrics)
	servers := f.cluster.Servers
	if f.light > 0 {
		servers = servers[len(servers)-f.light:]
	}
	for _, server := range servers {
		request := must(http.NewRequestWithContext(f.Context(), http.MethodGet, server.URL+"/metrics", nil))
		request.Header.Set("Authorization", "Bearer "+f.cluster.Token)
		answer, err := f.cluster.Web.Transport.(unmetered).RoundTripper.RoundTrip(request)
		if err != nil {
			continue
		}
		for lines := bufio.NewScanner(answer.Body); lines.Scan(); {
			name, text, _ := strings.Cut(lines.Text(), " ")
			if value, err := strconv.ParseFloat(text, 64); err == nil && wanted.MatchString(name) && !strings.Contains(name, "_bucket{") {
				sums[name] += value
			}
		}
		_ = answer.Body.Close()
	}
	return sums
}

// printCounters gives what each has gained, and the mean of a histogram.
func printCounters(before, after map[string]float64) {
	gain := func(name string) float64 { return after[name] - before[name] }
	for _, name := range slices.Sorted(maps.Keys(after)) {
		count := strings.Replace(name, "_sum", "_count", 1)
		switch {
		case gain(name) == 0, strings.Contains(name, "_count"):
		case count != name:
			fmt.Printf("%s: %.0f, with a mean of %.4f\n", count, gain(count), gain(name)/gain(count))
		default:
			fmt.Printf("%s: %.0f\n", name, gain(name))
		}
	}
}
