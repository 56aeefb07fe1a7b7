package link

import (
	"context"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/sluicedb/sluice/internal/secret"
)

// Dialer keeps one link to each address, opened on demand and again after it breaks.
type Dialer struct {
	// KeepHeard applies Conn.KeepHeard to each link. Set it before the first.
	KeepHeard bool

	key     secret.Secret
	conns   sync.Map // address to *Conn
	dialing singleflight.Group
}

// NewDialer returns a Dialer with no links.
func NewDialer(key secret.Secret) *Dialer { return &Dialer{key: key} }

// Conn returns the link to addr.
func (d *Dialer) Conn(ctx context.Context, addr string) (*Conn, error) {
	if c := d.open(addr); c != nil {
		return c, nil
	}
	result := d.dialing.DoChan(addr, func() (any, error) {
		if c := d.open(addr); c != nil {
			return c, nil
		}
		c, err := Dial(context.WithoutCancel(ctx), addr, d.key)
		if err == nil {
			if d.conns.Store(addr, c); d.KeepHeard {
				c.KeepHeard()
			}
		}
		return c, err
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case r := <-result:
		return r.Val.(*Conn), r.Err
	}
}

func (d *Dialer) open(addr string) *Conn {
	if c, ok := d.conns.Load(addr); ok && c.(*Conn).Err() == nil {
		return c.(*Conn)
	}
	return nil
}

// Call makes a Call on the link to addr.
func (d *Dialer) Call(ctx context.Context, addr, method string, request, response any) error {
	c, err := d.Conn(ctx, addr)
	if err != nil {
		return err
	}
	return c.Call(ctx, method, request, response)
}

// Close breaks all links.
func (d *Dialer) Close() {
	for _, c := range d.conns.Range {
		c.(*Conn).Close()
	}
}
