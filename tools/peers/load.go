package main

import (
	"context"
	crypto "crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	bodyBytes   = 200
	connections = 64
	keysACall   = 100
	// longestRun keeps a run inside the two minutes that one of Winnow's pipes lasts.
	longestRun = 100 * time.Second
)

var errConflict = errors.New("conflict")

// An object's body begins with the number of times that it has been rewritten.
type object struct {
	key     int
	version uint64
	body    []byte
}

type connection interface {
	// create stores objects whose keys follow those of the last call.
	create(objects []object) error
	// read is linearizable, and from one snapshot. The keys ascend.
	read(keys []int) ([]object, error)
	// commit rewrites both if they still have these versions, and creates a third object.
	commit(first, second object, third []byte) error
	close() error
}

func newBody(rewrites uint64) []byte {
	body := make([]byte, bodyBytes)
	crypto.Read(body)
	binary.BigEndian.PutUint64(body, rewrites)
	return body
}

func (o object) rewrites() uint64 {
	return binary.BigEndian.Uint64(o.body)
}

func (o object) rewritten() object {
	return object{o.key, o.version, newBody(o.rewrites() + 1)}
}

// drawKey gives the busiest hundredth of the keys a tenth of the draws, and spreads them out.
func drawKey() int {
	const prime = 1_000_003
	fraction := rand.Float64()
	return int(fraction*fraction*float64(*keys)) * prime % *keys
}

type contender struct {
	name    string
	system  system
	commits atomic.Uint64
}

// A run is what was measured between the lead-in and the end.
type run struct {
	lock      sync.Mutex
	from, to  time.Time
	latencies []time.Duration
	conflicts int
	cpu       map[string]time.Duration
}

func (c *contender) prepare(ctx context.Context, dir string, port int) error {
	if err := c.system.start(dir, port); err != nil {
		return err
	}
	err := c.forAllKeys(func(to connection, some []int) error {
		objects := make([]object, len(some))
		for i, key := range some {
			objects[i] = object{key: key, body: newBody(0)}
		}
		return to.create(objects)
	})
	for left := c.system.habits().warmUp; left > 0 && err == nil; left -= longestRun {
		_, err = c.load(ctx, 0, 0, min(left, longestRun))
	}
	return err
}

func (c *contender) leadIn() time.Duration {
	return min(c.system.habits().leadIn, longestRun-*length)
}

func (c *contender) takeTurn(ctx context.Context) error {
	for _, rate := range []float64{*fixedRate, 0} {
		result, err := c.load(ctx, rate, c.leadIn(), *length)
		if err != nil {
			return err
		}
		if len(result.latencies) == 0 {
			return errors.New("nothing committed during a run")
		}
		result.print(c.name, rate)
	}
	return c.checkCounts()
}

// checkCounts fails if a commit was lost, made twice, or made from a stale read.
func (c *contender) checkCounts() error {
	var rewrites uint64
	err := c.forAllKeys(func(from connection, some []int) error {
		objects, err := readAll(from, some)
		for _, each := range objects {
			rewrites += each.rewrites()
		}
		return err
	})
	if commits := c.commits.Load(); err == nil && rewrites != 2*commits {
		return fmt.Errorf("%d commits were acknowledged, and the objects show %d rewrites", commits, rewrites)
	}
	return err
}

func (c *contender) forAllKeys(call func(connection, []int) error) error {
	const keysAConnection = 100 * keysACall
	for first := 0; first < *keys; first += keysAConnection {
		to, err := c.system.connect(0)
		if err != nil {
			return err
		}
		var all []int
		for key := first; key < min(first+keysAConnection, *keys); key++ {
			all = append(all, key)
		}
		for some := range slices.Chunk(all, keysACall) {
			if err == nil {
				err = call(to, some)
			}
		}
		if err := errors.Join(err, to.close()); err != nil {
			return err
		}
	}
	return nil
}

func readAll(from connection, keys []int) ([]object, error) {
	objects, err := from.read(keys)
	if err != nil {
		return nil, err
	}
	isRight := func(found object, key int) bool { return found.key == key && len(found.body) == bodyBytes }
	if !slices.EqualFunc(objects, keys, isRight) {
		return nil, fmt.Errorf("a read of the keys %v gave other objects", keys)
	}
	return objects, nil
}

// load begins transactions at random moments, or with no rate whenever a caller is free.
func (c *contender) load(ctx context.Context, rate float64, leadIn, length time.Duration) (*run, error) {
	var open []connection
	for number := range connections {
		to, err := c.system.connect(number)
		if err != nil {
			return nil, err
		}
		defer to.close()
		open = append(open, to)
	}

	result := &run{from: time.Now().Add(leadIn)}
	result.to = result.from.Add(length)
	group, ctx := errgroup.WithContext(ctx)
	nextDue := schedule(rate)
	for caller := range connections * c.system.habits().callersAConnection {
		group.Go(func() error {
			for due := nextDue(); due.Before(result.to) && time.Now().Before(result.to); due = nextDue() {
				if err := sleep(ctx, time.Until(due)); err != nil {
					return err
				}
				if err := c.transact(open[caller%connections], due, result); err != nil {
					return err
				}
			}
			return nil
		})
	}
	group.Go(func() error {
		err := sleep(ctx, time.Until(result.from))
		before := cpuOf(c.system.pids())
		err = errors.Join(err, sleep(ctx, time.Until(result.to)))
		result.cpu = cpuOf(c.system.pids())
		for role := range before {
			result.cpu[role] -= before[role]
		}
		return err
	})
	return result, group.Wait()
}

func schedule(rate float64) func() time.Time {
	if rate == 0 {
		return time.Now
	}
	began := time.Now()
	var offset atomic.Int64
	return func() time.Time {
		gap := rand.ExpFloat64() / rate * float64(time.Second)
		return began.Add(time.Duration(offset.Add(int64(gap))))
	}
}

// transact repeats one pair of keys until it commits. Its latency counts from when it was due.
func (c *contender) transact(to connection, due time.Time, result *run) error {
	first, second := drawKey(), drawKey()
	if first == second {
		second = (first + 1) % *keys
	}

	for conflicts := 0; ; conflicts++ {
		pair, err := readAll(to, []int{min(first, second), max(first, second)})
		if err == nil {
			err = to.commit(pair[0].rewritten(), pair[1].rewritten(), newBody(0))
		}
		if err == nil {
			c.commits.Add(1)
			result.note(due, conflicts)
		}
		if !errors.Is(err, errConflict) {
			return err
		}
	}
}

func (r *run) note(due time.Time, conflicts int) {
	if now := time.Now(); now.After(r.from) && now.Before(r.to) {
		r.lock.Lock()
		defer r.lock.Unlock()
		r.latencies = append(r.latencies, now.Sub(due))
		r.conflicts += conflicts
	}
}

func (r *run) print(name string, rate float64) {
	load := "saturated"
	if rate > 0 {
		load = "fixed"
	}
	count := len(r.latencies)
	slices.Sort(r.latencies)
	millis := func(percent int) float64 { return 1e3 * r.latencies[count*percent/100].Seconds() }
	var all time.Duration
	var roles []string
	for _, role := range slices.Sorted(maps.Keys(r.cpu)) {
		all += r.cpu[role]
		roles = append(roles, fmt.Sprint(role, " ", r.cpu[role].Microseconds()/int64(count)))
	}
	fmt.Printf("| %s | %s | %.0f | %d | %.1f | %.1f | %d | %s |\n",
		name, load, float64(count)/r.to.Sub(r.from).Seconds(), all.Microseconds()/int64(count),
		millis(50), millis(99), r.conflicts, strings.Join(roles, ", "))
}

func sleep(ctx context.Context, length time.Duration) error {
	if length > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(length):
		}
	}
	return ctx.Err()
}
