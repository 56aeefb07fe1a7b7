package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/internal/shard/replicate"
	"github.com/sluicedb/sluice/internal/socket"
	"github.com/sluicedb/sluice/internal/wal"
)

// The node, not PostgreSQL, listens at the address that the other members know.
// It passes all that they send to the local socket, so PostgreSQL still makes base
// backups, serves rewinds and sends earlier timelines. Only a standby's request
// for the current timeline goes to the term's replicate.Stream instead. What PostgreSQL
// sends of the WAL is replaced on the way; see verified.go.

const (
	// maxCallers is far above the few connections that two members make.
	maxCallers = 64
	// maxMessage is above the longest list of files that pg_rewind sends.
	maxMessage = 16 << 20
	loginTime  = 5 * time.Second
)

var startReplication = regexp.MustCompile(`^START_REPLICATION SLOT "(\w+)" ([0-9A-F]+/[0-9A-F]+) TIMELINE (\d+)$`)

// openPort starts to answer the other members, until Close.
func (s *Server) openPort(context.Context) error {
	if !s.Replicated && !s.Splittable {
		return nil
	}
	door, err := s.newDoor()
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", s.Listen)
	if err != nil {
		return fmt.Errorf("PostgreSQL's address: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.closePort = func() {
		cancel()
		socket.CloseListener(listener.(*net.TCPListener))
	}
	go s.acceptMembers(ctx, listener, door)
	return nil
}

func (s *Server) acceptMembers(ctx context.Context, listener net.Listener, door *door) {
	callers := make(chan struct{}, maxCallers)
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			time.Sleep(100 * time.Millisecond) // for a file descriptor to come free
			continue
		}
		select {
		case callers <- struct{}{}:
		default:
			_ = conn.Close()
			continue
		}
		go func() {
			defer func() { <-callers }()
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			if err := s.answerMember(ctx, socket.Wrap(conn), door); err != nil {
				slog.Debug("a connection to PostgreSQL's port ended", "from", conn.RemoteAddr(), "error", err)
			}
		}()
	}
}

func (s *Server) answerMember(ctx context.Context, conn net.Conn, door *door) error {
	_ = conn.SetDeadline(time.Now().Add(loginTime))
	conn, startup, err := door.admit(conn)
	if err != nil {
		return refuse(conn, "28000", err)
	}
	if user := startup.Parameters["user"]; user != userFor(s.Name) && user != userFor("") {
		return refuse(conn, "28000", fmt.Errorf("%s has taken over the address of the member that was asked for", s.Name))
	}
	startup.Parameters["user"] = userFor("")
	_ = conn.SetDeadline(time.Time{})
	local, err := s.Dial(ctx)
	if err != nil {
		return refuse(conn, "57P03", errors.New("PostgreSQL is not running"))
	}
	request, err := s.relay(ctx, conn, local, startup)
	if err != nil {
		return err
	}
	return refuse(conn, "58P01", request.stream.Serve(conn, request.slot, request.start))
}

// streamRequest is a request for WAL. Its zero value is any other.
type streamRequest struct {
	stream *replicate.Stream
	slot   string
	start  wal.LSN
}

// relay joins a member to the local PostgreSQL, until either hangs up or a standby asks for the current timeline. It closes local.
func (s *Server) relay(ctx context.Context, member, local net.Conn, startup *pgproto3.StartupMessage) (streamRequest, error) {
	answered := make(chan struct{})
	var answers verified
	go func() {
		defer close(answered)
		if err := answers.copy(ctx, member, local); !errors.Is(err, net.ErrClosed) {
			_ = member.Close()
		}
	}()
	messages := pgproto3.NewBackend(member, nil)
	messages.SetMaxBodyLen(maxMessage)
	application := startup.Parameters["application_name"]
	var message pgproto3.FrontendMessage = startup
	for {
		encoded, err := message.Encode(nil)
		if err == nil {
			_, err = local.Write(encoded)
		}
		if err == nil {
			message, err = messages.Receive()
		}
		if err != nil {
			return streamRequest{}, errors.Join(err, local.Close())
		}
		request, isOwn := s.forStream(message, application)
		if isOwn {
			// A receiver asks only once it has read every earlier answer.
			_ = local.Close()
			<-answered
			return request, nil
		}
		if query, isQuery := message.(*pgproto3.Query); isQuery {
			if answers.request.Store(&request); strings.HasPrefix(query.String, "BASE_BACKUP") {
				s.awaitOrphans()
				answers.files.Store(s.Throttle.Begin())
			}
		}
		if message, err = s.answerVouch(ctx, hideSegments(message, application)); err != nil {
			_ = local.Close()
			<-answered
			return streamRequest{}, refuse(member, "XX001", err)
		}
	}
}

// forStream reads a request for WAL, and reports whether the term's Stream is to answer it.
func (s *Server) forStream(message pgproto3.FrontendMessage, application string) (_ streamRequest, isOwn bool) {
	query, isQuery := message.(*pgproto3.Query)
	log := s.log.Load()
	if !isQuery || log == nil {
		return streamRequest{}, false
	}
	match := startReplication.FindStringSubmatch(query.String)
	if match == nil {
		return streamRequest{}, false
	}
	start, err := wal.ParseLSN(match[2])
	isOwn = err == nil && application == standbyName(log.term) && match[3] == strconv.FormatUint(log.term, 10)
	return streamRequest{log.stream, match[1], start}, isOwn
}

// refuse tells the member why its connection ends, and returns that.
func refuse(conn net.Conn, code string, reason error) error {
	message, _ := (&pgproto3.ErrorResponse{Severity: "FATAL", Code: code, Message: reason.Error()}).Encode(nil)
	_ = conn.SetWriteDeadline(time.Now().Add(loginTime))
	_, _ = conn.Write(message)
	return reason
}
