package testcluster

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/tools/health"
)

// Metric returns the value of one of a node's series.
func Metric(t testing.TB, n health.Node, series string) float64 {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+n.HTTPAddr+"/metrics", nil)
	Check(t, err)
	response, err := http.DefaultClient.Do(request)
	Check(t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	Check(t, err)
	_, rest, found := strings.Cut(string(page), "\n"+series+" ")
	if !found {
		t.Fatalf("there is no metric %s", series)
	}
	text, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(text, 64)
	Check(t, err)
	return value
}
