package link

import (
	"net"
	"sync"
	"testing"
)

func TestEitherSideMayCall(t *testing.T) {
	near, far := net.Pipe()
	dialler, listener := start(near, nil, Version), start(far, testMux(), Version)
	defer dialler.Close()
	defer listener.Close()
	if err := listener.Call(t.Context(), "half", 2, new(int)); err == nil {
		t.Error("a call was answered by a side that answers none")
	}
	dialler.Answer(testMux())
	var calls sync.WaitGroup
	for n := range 200 {
		calls.Go(func() {
			var half int
			if err := []*Conn{dialler, listener}[n%2].Call(t.Context(), "half", 2*n, &half); err != nil || half != n {
				t.Errorf("half of %d is %d, %v", 2*n, half, err)
			}
		})
	}
	calls.Wait()
}
