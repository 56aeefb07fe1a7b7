package pool

import (
	"encoding/binary"
	"fmt"
	"os"
)

// A plan's size cannot be told from its text: one on a table with many partitions takes megabytes.
// So a backend is asked now and then, while its plans grow. See journal/profiles.md.
const (
	// maxPlanBytes bounds the plans that one backend keeps, give or take weighAfter of them.
	maxPlanBytes = 32 << 20
	weighAfter   = 8
	// genericRun is the run at which PostgreSQL makes and keeps a plan for all values, if it has not at the first.
	genericRun = 6
)

// weight is what is known of the memory of a backend's plans.
type weight struct {
	// unweighed counts the plans that may have been made since they were last weighed.
	unweighed int
	// lasting is what dropping all statements has left, which is the plans of stored code.
	lasting uint64
	// excused is the backend's memory that was found to be something else, such as its caches of a large schema.
	excused int
}

// noteRun is called before a prepared statement's run, counted from 1.
func (w *weight) noteRun(run int) {
	if run == 1 || run == genericRun {
		w.unweighed++
	}
}

// limitPlans has an idle backend drop its statements if their plans take too much memory.
func (b *Backend) limitPlans() error {
	w := &b.statements.weight
	if w.unweighed < weighAfter {
		return nil
	}
	// Asking takes a millisecond or more, and most backends are too small to be worth it.
	w.unweighed = 0
	memory := b.privateMemory()
	if memory <= w.excused+maxPlanBytes {
		return nil
	}
	size, err := b.weighPlans()
	if err != nil || size <= w.lasting+maxPlanBytes {
		w.excused = max(memory-int(size), 0)
		return err
	}
	b.statements.reset()
	b.QueueOnce("DEALLOCATE ALL")
	w.lasting, err = b.weighPlans()
	return err
}

func (b *Backend) weighPlans() (uint64, error) {
	b.QueueOnce("SELECT sluice.plan_memory()")
	reply, err := b.Run()
	if err != nil {
		b.Close()
		return 0, ErrUnfit
	}
	return binary.BigEndian.Uint64(reply.Value), nil
}

// privateMemory returns the backend's resident bytes, less those that it shares. It is zero once the process is gone.
func (b *Backend) privateMemory() int {
	var size, resident, shared int
	pages, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", b.pid))
	_, _ = fmt.Sscan(string(pages), &size, &resident, &shared)
	return (resident - shared) * os.Getpagesize()
}
