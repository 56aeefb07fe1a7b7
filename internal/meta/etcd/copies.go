package etcd

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sluicedb/sluice/internal/alarm"
)

// A leader sends its whole database to a newcomer, and to a member that has fallen far behind. It may have been
// damaged since its last check. So the receiver sums up the very bytes that came, and the leader judges that by its memory.

const (
	callVet = "etcd.vet"
	// maxCopy is far above the size of the largest cluster's database.
	maxCopy = 1 << 30
)

// vetCopies keeps a database from etcd's handler unless its sender vouches for it. Raft tries again after a refusal.
func (n *Node) vetCopies(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != rafthttp.RaftSnapshotPrefix {
			next.ServeHTTP(w, r)
			return
		}
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxCopy))
		if err == nil {
			err = n.askSender(r, body)
		}
		if err != nil {
			slog.Warn("refused a copy of etcd's database", "reason", err)
			http.Error(w, "the copy was not vouched for", http.StatusInternalServerError)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		next.ServeHTTP(w, r)
	})
}

func (n *Node) askSender(r *http.Request, body []byte) error {
	copied, err := readCopy(body)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), requestLimit)
	defer cancel()
	sender := shiftPort(strings.TrimPrefix(r.Header.Get("X-PeerURLs"), "https://"), -1)
	return n.dialer.Call(ctx, sender, callVet, copied, &struct{}{})
}

// readCopy reads what etcd sends: the length of a Raft message, that message, and the database.
func readCopy(body []byte) (contents, error) {
	const lengthSize = 8
	if len(body) < lengthSize || binary.BigEndian.Uint64(body) > uint64(len(body[lengthSize:])) {
		return contents{}, io.ErrUnexpectedEOF
	}
	end := lengthSize + binary.BigEndian.Uint64(body)
	var message raftpb.Message
	if err := proto.Unmarshal(body[lengthSize:end], &message); err != nil {
		return contents{}, err
	}
	copied, err := readContents(body[end:])
	if want := message.GetSnapshot().GetMetadata().GetIndex(); err == nil && copied.Index != want {
		err = fmt.Errorf("it has applied entry %d, and not %d", copied.Index, want)
	}
	return copied, err
}

// answerVet judges a copy that this node has sent. It checks its own database first, and so leaves at once if that is damaged.
func (n *Node) answerVet(ctx context.Context, copied contents) (none struct{}, err error) {
	m := n.member.Load()
	if m == nil {
		return none, errUnavailable
	}
	if err := m.vouch(ctx); err != nil {
		return none, err
	}
	if err := vetOwn(m.own.Load().sums, copied.Own, m.cluster()); err != nil { // if the members have only changed since, the next copy passes
		return none, err
	}
	for {
		if known := m.known.Load(); known.Revision >= copied.Revision {
			return none, known.vetCopy(copied)
		}
		if !alarm.Sleep(ctx, pollInterval) {
			return none, errors.New("the copy has writes that its sender has not heard of")
		}
	}
}
