package sequence

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/internal/draw"
	"github.com/sluicedb/sluice/internal/socket"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// The socket is where sluice.fetch_value looks for it. Only PostgreSQL's user can enter that directory, and copies leave out its contents.
	socketDir  = "pg_stat_tmp"
	socketName = ".s.PGSQL.1"
	// maxSilence is how long a backend may wait before it is let to look for a cancel.
	maxSilence = 50 * time.Millisecond
	// maxQuestion is far above a number and a quoted name.
	maxQuestion = 4096
	// A statement gets this share of what it has had already, so that it leaves at most that many unused.
	aheadShare = 8
)

// openDesk answers the local backends, in as much of PostgreSQL's protocol as dblink needs.
// A query is "STATEMENT NAME", or "wait" to go on waiting. Its command tag is {first,step,count}, or {} for "not yet".
func openDesk(ctx context.Context, dataDir string, values *batcher) error {
	// The directory's own path may be too long for a socket.
	dir, err := os.Open(filepath.Join(dataDir, socketDir))
	if err != nil {
		return err
	}
	defer dir.Close()
	path := fmt.Sprintf("/proc/self/fd/%d/%s", dir.Fd(), socketName)
	_ = os.Remove(path) // Listen reports one that stays
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	if err != nil {
		return err
	}
	listener.SetUnlinkOnClose(false)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go accept(ctx, listener, values)
	return os.Chmod(path, 0o666)
}

func accept(ctx context.Context, listener net.Listener, values *batcher) {
	for ctx.Err() == nil {
		conn, err := acceptLocal(listener)
		if err != nil {
			time.Sleep(retryPause) // as when the node is out of files
			continue
		}
		go func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			_ = converse(pgproto3.NewBackend(conn, conn), values) // the backend reports a broken connection
		}()
	}
}

func acceptLocal(listener net.Listener) (*socket.Local, error) {
	conn, err := listener.Accept()
	if err != nil {
		return nil, err
	}
	return socket.TakeLocal(conn)
}

func converse(wire *pgproto3.Backend, values *batcher) error {
	wire.SetMaxBodyLen(maxQuestion)
	if _, err := wire.ReceiveStartupMessage(); err != nil {
		return err
	}
	wire.Send(&pgproto3.AuthenticationOk{})
	wire.Send(&pgproto3.ParameterStatus{Name: "client_encoding", Value: "UTF8"})
	wire.Send(&pgproto3.BackendKeyData{SecretKey: make([]byte, 4)})
	v := visitor{values: values, answers: make(chan draw.Answer, 1), silence: time.NewTimer(maxSilence), given: map[string]int{}}
	for {
		wire.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		if err := wire.Flush(); err != nil {
			return err
		}
		message, err := wire.Receive()
		query, ok := message.(*pgproto3.Query)
		if !ok {
			return errors.Join(err, errors.New("expected a query"))
		}
		if statement, name, asks := strings.Cut(query.String, " "); asks {
			v.ask(statement, name)
		}
		wire.Send(v.await())
	}
}

// visitor is one backend at the desk.
type visitor struct {
	values  *batcher
	answers chan draw.Answer
	silence *time.Timer
	// name is the sequence that it asked for last, and waiting says that it has not had the answer.
	name    string
	waiting bool
	// given counts each sequence's values that the statement has had.
	statement string
	given     map[string]int
}

func (v *visitor) ask(statement, name string) {
	if statement != v.statement {
		v.statement = statement
		clear(v.given)
	}
	if v.waiting {
		v.answers = make(chan draw.Answer, 1) // the last question was cancelled, and its values are too old
	}
	v.name, v.waiting = name, true
	answers := v.answers
	v.values.ask(name, v.given[name]/aheadShare, func(got draw.Answer) { answers <- got })
}

func (v *visitor) await() pgproto3.BackendMessage {
	v.silence.Reset(maxSilence)
	defer v.silence.Stop()
	var got draw.Answer
	select {
	case got = <-v.answers:
		v.waiting = false
	case <-v.silence.C:
		return &pgproto3.CommandComplete{CommandTag: []byte("{}")}
	}
	if got.Err != nil {
		e := sqlerr.From(got.Err)
		return &pgproto3.ErrorResponse{Severity: "ERROR", Code: e.Code, Message: e.Message}
	}
	step, count := firstRun(got.Values)
	v.given[v.name] += count
	return &pgproto3.CommandComplete{CommandTag: fmt.Appendf(nil, "{%d,%d,%d}", got.Values[0], step, count)}
}

// firstRun measures the evenly spaced values at the start. Others that drew at the same time may have broken the series.
func firstRun(values []int64) (step int64, count int) {
	if len(values) == 1 || (values[1] < 0) != (values[0] < 0) { // whose difference could overflow
		return 0, 1
	}
	step, count = values[1]-values[0], 2
	for count < len(values) && values[count]-values[count-1] == step {
		count++
	}
	return step, count
}
