package machine

import (
	"bufio"
	"context"
	"net/http"
	"strconv"
	"strings"
)

// scrape returns a node's series of Sluice's own, without the buckets of histograms, or nil if it does not answer.
func scrape(ctx context.Context, addr string) map[string]float64 {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+"/metrics", nil)
	if err != nil {
		return nil
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	values, lines := map[string]float64{}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		line := lines.Text()
		space := strings.LastIndexByte(line, ' ')
		if series, ok := strings.CutPrefix(line[:max(space, 0)], "sluice_"); ok && !strings.Contains(series, "_bucket{") {
			values[series], _ = strconv.ParseFloat(line[space+1:], 64)
		}
	}
	if lines.Err() != nil {
		return nil
	}
	return values
}

// metricsSince gives the growth of counters, and the values of gauges.
func metricsSince(now, before map[string]float64) map[string]float64 {
	changes := map[string]float64{}
	for series, value := range now {
		if isCounter(series) && value >= before[series] { // it is less if the node has restarted
			value -= before[series]
		}
		if value != 0 {
			changes[series] = value
		}
	}
	return changes
}

func isCounter(series string) bool {
	name, _, _ := strings.Cut(series, "{")
	return strings.HasSuffix(name, "_total") || strings.HasSuffix(name, "_sum") || strings.HasSuffix(name, "_count")
}
