package archive

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestATransferThatIsOnlySlowOutlastsTheLimitOnSilence(t *testing.T) {
	const silence, steps = 2 * time.Second, 25
	trickle := func(w io.Writer, flush func()) {
		for range steps {
			time.Sleep(silence / 20)
			_, _ = w.Write([]byte("x"))
			flush()
		}
	}
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		trickle(w, w.(http.Flusher).Flush)
	}))
	defer store.Close()
	transport, err := newTransport(false, silence)
	check(t, err)
	body, upload := io.Pipe()
	go func() {
		trickle(upload, func() {})
		_ = upload.Close()
	}()
	response, err := (&http.Client{Transport: transport}).Post(store.URL, "", body)
	check(t, err)
	defer response.Body.Close()
	if got, err := io.ReadAll(response.Body); err != nil || len(got) != steps {
		t.Errorf("got %q, %v", got, err)
	}
}
