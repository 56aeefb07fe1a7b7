package execute

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/calls"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// maxPosted is about how many bytes of posts are held in memory, and so stored together.
const maxPosted = 4 << 20

var errPost = sqlerr.New(sqlerr.CodeInternal, "a shard's post is malformed")

// posting returns how the code of a batch's parts, of which there are so many, is to post its calls.
func (r *Run) posting(parts int) shardwire.Posting {
	switch {
	case len(r.jobs) == 0 || !r.jobs[0].statement.Plan.Posts():
		return shardwire.Awaits
	case parts == 1 || r.rowOrder() == nil:
		return shardwire.Posts
	case r.watchesRows():
		return shardwire.PostsAmidSkips
	}
	return shardwire.PostsByRow
}

// poster runs the posts of parts that have ended, in the order in which one server would have come to them.
type poster struct {
	*calling
	places *calls.Places
	unread [][]byte
	// heads has the next post of each part, or nil.
	heads []*shardwire.Post
	sites map[postSite]*site
	// due are the batches that have yet to run, in order, with so many bytes.
	due  []*dueBatch
	size int
}

// postSite is a Post's, whose types are those of a shard.
type postSite struct {
	shard   int
	encoded string
}

type site struct {
	shardwire.Call
	// reached has the tables and sequences that it may use, in order.
	reached []uint32
}

// isIndependent reports whether it makes no difference which of two sites' rows are stored first.
func (s *site) isIndependent(other *site) bool {
	return !slices.ContainsFunc(s.reached, func(oid uint32) bool {
		_, shared := slices.BinarySearch(other.reached, oid)
		return shared
	})
}

type dueBatch struct {
	calls.Batch
	site *site
}

func (c *calling) runPosts(shards []int) error {
	p := poster{calling: c, places: calls.NewPlaces(shards, c.run.rowOrder()), sites: map[postSite]*site{}}
	p.unread, p.heads = make([][]byte, len(shards)), make([]*shardwire.Post, len(shards))
	for i := range shards {
		if err := p.readHead(i); err != nil {
			return err
		}
	}
	for i := p.first(); i >= 0; i = p.first() {
		if err := p.add(i); err != nil {
			return err
		}
		if err := p.readHead(i); err != nil {
			return err
		}
	}
	return p.flush()
}

// first returns the part with the earliest post, or -1.
func (p *poster) first() int {
	first := -1
	for i, head := range p.heads {
		if head != nil && (first < 0 || p.places.Of(i, head.Row) < p.places.Of(first, p.heads[first].Row)) {
			first = i
		}
	}
	return first
}

// readHead goes on to a part's next post. Those that tell of skipped rows all come before its first AFTER trigger.
func (p *poster) readHead(i int) (err error) {
	for p.heads[i] = nil; ; {
		if len(p.unread[i]) == 0 {
			chunk, err := p.kept.parts[p.from+i].posts.Next()
			if chunk == nil || err != nil {
				return err
			}
			p.unread[i] = bytes.Clone(chunk)
		}
		var m pgwire.Message
		m, p.unread[i] = pgwire.Cut(p.unread[i])
		post, ok := shardwire.ReadPost(m)
		if !ok {
			return errPost
		} else if post.Site != nil {
			p.heads[i] = &post
			return nil
		}
		after, _ := strconv.Atoi(string(post.Values[0]))
		before, _ := strconv.Atoi(string(post.Values[1]))
		p.places.Skip(i, after, before)
	}
}

// add puts a part's post into the last batch of its site, unless a later one has to come first.
func (p *poster) add(i int) error {
	post := p.heads[i]
	s, err := p.siteOf(p.parts[i].Shard, post.Site)
	if err != nil {
		return err
	}
	at := len(p.due) - 1
	for at >= 0 && p.due[at].site != s && s.isIndependent(p.due[at].site) {
		at--
	}
	if at < 0 || p.due[at].site != s {
		at, p.due = len(p.due), append(p.due, &dueBatch{calls.Batch{Site: &s.Call}, s})
	}
	p.due[at].Rows = append(p.due[at].Rows, post.Values)
	const overhead = 32
	for _, value := range post.Values {
		p.size += len(value) + overhead
	}
	if p.size += overhead; p.size > maxPosted {
		return p.flush()
	}
	return nil
}

// siteOf gives all shards' posts of one statement the same site.
func (p *poster) siteOf(shard int, encoded []byte) (*site, error) {
	if s := p.sites[postSite{shard, string(encoded)}]; s != nil {
		return s, nil
	}
	r, s := p.run, new(site)
	if json.Unmarshal(encoded, &s.Call) != nil {
		return nil, errPost
	}
	for n, oid := range s.Types {
		s.Types[n] = r.env.Catalog.TypeFrom(shard, oid)
	}
	common, _ := json.Marshal(s.Call) // it has just been decoded
	if known := p.sites[postSite{0, string(common)}]; known != nil {
		s = known
	} else {
		sample := s.Call
		sample.Values = make([]*string, len(s.Types))
		_, q, err := r.x.calledStatement(r.env.forCaller(&sample), &sample)
		if err != nil {
			return nil, withoutPosition(err)
		}
		s.reached = r.env.Catalog.WithSequences(q.Reached)
	}
	p.sites[postSite{0, string(common)}], p.sites[postSite{shard, string(encoded)}] = s, s
	return s, nil
}

func (p *poster) flush() error {
	for _, b := range p.due {
		if err := p.runBatch(&b.Batch); err != nil {
			return err
		}
	}
	p.due, p.size = slices.Delete(p.due, 0, len(p.due)), 0
	return nil
}

func (p *poster) runBatch(b *calls.Batch) error {
	if len(b.Rows) > 1 && len(b.Site.Types) > 0 && !routine.NamesOwnTable(b.Site.SQL) {
		// What cannot be rewritten still runs as it was written.
		if call, err := b.All(p.run.env.Catalog, p.run.env.forCaller(b.Site).spellOut(b.Site)); err == nil {
			_, err = p.serveOne(0, call)
			return err
		}
	}
	for row := range b.Rows {
		if _, err := p.serveOne(0, b.One(row)); err != nil {
			return err
		}
	}
	return nil
}
