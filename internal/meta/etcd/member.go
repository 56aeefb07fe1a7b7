package etcd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.uber.org/zap"

	"github.com/sluicedb/sluice/internal/secret"
)

var errRemoved = errors.New("this member was removed")

// member is one run of etcd.
type member struct {
	*embed.Etcd
	guard
	dir      string
	founder  bool
	peers    *http.Server
	purging  sync.WaitGroup
	caughtUp atomic.Bool
	admitMu  sync.Mutex // Raft drops a change of members while another is under way
}

// PeerAddr returns where the meta node with the given link address takes etcd's traffic: the next port.
func PeerAddr(linkAddr string) string { return shiftPort(linkAddr, 1) }

func peerURL(linkAddr string) url.URL { return url.URL{Scheme: "https", Host: PeerAddr(linkAddr)} }

func linkAddr(m *membership.Member) string {
	return shiftPort(strings.TrimPrefix(m.PeerURLs[0], "https://"), -1)
}

func shiftPort(addr string, by int) string {
	host, port, _ := net.SplitHostPort(addr) // the meta node has checked its addresses
	number, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(number+by))
}

// startMember starts etcd in dir. With others it joins them. Without, it makes
// a cluster of itself, from the log in dir if there is one.
func (n *Node) startMember(dir string, others []string) (*member, error) {
	c := embed.NewConfig()
	c.Name, c.Dir = n.addr, dir
	c.AdvertisePeerUrls = []url.URL{peerURL(n.addr)}
	host, _, _ := net.SplitHostPort(n.boundAddr)
	_, port, _ := net.SplitHostPort(PeerAddr(n.addr))
	c.ListenPeerUrls, c.ListenClientUrls, c.AdvertiseClientUrls = nil, nil, nil
	c.PeerTLSInfo = transport.TLSInfo{
		CertFile: n.certs.Certificate, KeyFile: n.certs.Key, TrustedCAFile: n.certs.Authority,
		ClientCertAuth: true, SkipClientSANVerify: true, ServerName: secret.CertificateName,
	}
	var cluster []string
	for _, addr := range append(slices.Clone(others), n.addr) {
		u := peerURL(addr)
		cluster = append(cluster, addr+"="+u.String())
	}
	c.InitialCluster = strings.Join(cluster, ",")
	if c.ForceNewCluster = len(others) == 0; !c.ForceNewCluster {
		c.ClusterState = embed.ClusterStateFlagExisting
	}
	// The check refuses changes for five seconds after any restart. admit has its own.
	c.StrictReconfigCheck = false
	c.MaxLearners = 2
	c.TickMs, c.ElectionMs = 50, 500
	c.AutoCompactionMode, c.AutoCompactionRetention = embed.CompactorModeRevision, "1000"
	// The state is small, so a newcomer is quicker to copy it than to replay a long log.
	c.SnapshotCount, c.SnapshotCatchUpEntries = 500, 100
	c.MaxWalFiles, c.MaxSnapFiles = 0, 0 // see purge
	c.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.New(slogCore{slog.Default(), n.restart}))

	listener, err := listenForPeers(net.JoinHostPort(host, port), c.PeerTLSInfo)
	if err != nil {
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	e, err := embed.StartEtcd(c)
	if err != nil {
		_ = listener.Close()
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	m := &member{Etcd: e, dir: dir, founder: c.ForceNewCluster}
	m.checks, m.damage = make(chan chan error), make(chan error, 1)
	m.peers = servePeers(listener, n.vetCopies(etcdhttp.NewPeerHandler(m.GetLogger(), m.Server)))
	m.purge(&m.purging)
	go m.watchForStalls()
	return m, nil
}

// stop limits etcd's handover of leadership, which would wait seconds for a peer that is gone.
func (m *member) stop() {
	defer time.AfterFunc(answerLimit, m.Server.HardStop).Stop()
	m.Server.Stop()
	_ = m.peers.Close()
	m.Close()
	m.purging.Wait()
}

func (m *member) hasLeader() bool { return m.Server.Lead() != 0 }

// inQuorum does not believe a learner, which never notices that its leader has gone.
func (m *member) inQuorum() bool { return m.caughtUp.Load() && m.hasLeader() }

func (m *member) voters() (count int) {
	for _, peer := range m.Server.Cluster().Members() {
		if !peer.IsLearner {
			count++
		}
	}
	return count
}

func (m *member) addrs() (addrs []string) {
	for _, peer := range m.Server.Cluster().Members() {
		addrs = append(addrs, linkAddr(peer))
	}
	slices.Sort(addrs)
	return addrs
}

// catchUp succeeds once the member votes, holds every committed write, and is known at addr.
// It does not wait for etcd to call itself ready: that takes a proposal which a
// learner replaying old changes of members often drops, and repeats only after six seconds.
func (m *member) catchUp(ctx context.Context, addr string) error {
	for {
		if _, err := m.get(ctx, "any"); err != nil {
			return err
		}
		if err := syncTree(m.dir); err != nil {
			return err
		}
		var err error
		switch self := m.Server.Cluster().Member(m.Server.MemberID()); {
		case self == nil:
			return errRemoved
		case self.IsLearner:
			ctx, cancel := context.WithTimeout(ctx, learnerPatience)
			_, err = m.Server.PromoteMember(ctx, uint64(self.ID))
			cancel()
		case linkAddr(self) != addr: // a founder's log may date from another address
			self.PeerURLs = []string{new(peerURL(addr)).String()}
			_, err = m.Server.UpdateMember(ctx, *self)
		default:
			return nil
		}
		if err != nil {
			return err
		}
	}
}
