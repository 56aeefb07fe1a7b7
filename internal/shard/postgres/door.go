package postgres

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"github.com/sluicedb/sluice/internal/sasl"
	"github.com/sluicedb/sluice/internal/socket"
)

// door logs in the shard's other members: by SCRAM, and off loopback within TLS, to which the login is bound.
type door struct {
	scram   *scram.Server
	tls     *tls.Config // nil if only loopback is served
	binding scram.ChannelBinding
}

func (s *Server) newDoor() (*door, error) {
	client, err := scram.SHA256.NewClient("", s.password(), "")
	if err != nil {
		return nil, err
	}
	// The password is too random to guess, so stretching it would only lengthen each failover.
	credentials, err := client.GetStoredCredentialsWithError(scram.KeyFactors{Salt: rand.Text(), Iters: 1})
	if err != nil {
		return nil, err
	}
	d := new(door)
	d.scram, err = scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) { return credentials, nil })
	if err != nil || !s.Encrypt {
		return d, err
	}
	files, err := s.Secret.WriteCertificates(s.Dir, "replication")
	if err != nil {
		return nil, err
	}
	certificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	if err != nil {
		return nil, err
	}
	d.tls = &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true}
	d.binding, err = scram.NewTLSServerEndpointBinding(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate.Leaf}})
	return d, err
}

// admit takes a connection up to the point at which PostgreSQL says that the
// login has succeeded. It returns the connection to use from then on, also with an error.
func (d *door) admit(conn net.Conn) (net.Conn, *pgproto3.StartupMessage, error) {
	const maxLoginMessage = 10000
	peer := pgproto3.NewBackend(conn, conn)
	peer.SetMaxBodyLen(maxLoginMessage)
	_, encrypted := conn.(socket.SmallRecords)
	first, err := peer.ReceiveStartupMessage()
	if err != nil {
		return conn, nil, err
	}
	switch first := first.(type) {
	case *pgproto3.SSLRequest:
		if d.tls == nil || encrypted {
			break
		}
		if _, err := conn.Write([]byte{'S'}); err != nil {
			return conn, nil, err
		}
		return d.admit(socket.SmallRecords{Conn: tls.Server(conn, d.tls)})
	case *pgproto3.StartupMessage:
		if !encrypted && !socket.IsLoopback(conn.RemoteAddr().String()) {
			return conn, nil, errors.New("connections from other machines need TLS")
		}
		return conn, first, d.authenticate(conn, encrypted)
	}
	return conn, nil, fmt.Errorf("this port does not take a %T", first)
}

func (d *door) authenticate(conn net.Conn, encrypted bool) error {
	conversation := d.scram.NewConversation()
	if encrypted {
		conversation = d.scram.NewConversationWithChannelBindingRequired(d.binding)
	}
	final, err := sasl.Converse(conn, conversation, encrypted)
	if errors.Is(err, sasl.ErrRefused) {
		return fmt.Errorf("%w: the members' cluster secrets differ", err)
	} else if err != nil {
		return err
	}
	_, err = conn.Write(final)
	return err
}
