package topology

import "time"

// Every call may be repeated, on any meta node, with the effect of making it once.
const (
	callWatch     = "topology.watch"
	callRead      = "topology.read"
	callSwap      = "topology.swap"
	callRegister  = "topology.register"
	callGateway   = "topology.gateway"
	callRun       = "topology.run"
	callWatermark = "topology.watermark"
)

// watchLimit is how long a meta node holds a watch while nothing changes. It
// bounds how long a frozen meta node can keep news from its watchers.
const watchLimit = time.Second

// Refusal is an error that asking again will not mend.
type Refusal string

func (r Refusal) Error() string { return string(r) }

type reply[T any] struct {
	Value   T       `json:"value"`
	Refusal Refusal `json:"refusal,omitempty"`
}

type swapRequest struct {
	Shard int   `json:"shard"`
	Next  Shard `json:"next"`
	// Writer lets a repeated request recognise its own write.
	Writer string `json:"writer"`
}

type swapReply struct {
	Current Shard `json:"current"`
	Swapped bool  `json:"swapped"`
}

type registerRequest struct {
	Shard  int    `json:"shard"`
	Member Member `json:"member"`
}

type watermarkRequest struct {
	Shard  int    `json:"shard"`
	Issued uint32 `json:"issued"`
}
