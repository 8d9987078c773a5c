package main

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// Faults does to the cluster only what its guarantees cover.
type Faults struct {
	*Cluster
	load       *Load
	quiet      sync.RWMutex // held for writing while a disk fault waits for health
	tables     atomic.Int64
	hadOldDisk atomic.Bool
	listed     []string // the ledger's members, as in every node's settings
	undoOrder  func()   // ends the hold or pause that stands across an absence
}

// during records a fault from when `begin` has returned until `end` is called.
func (f *Faults) during(what string, n *Node, span Micros, begin, end func()) {
	begin()
	e := &Event{Kind: "fault", What: what, Name: n.Name, Call: Call{T0: now()}}
	say("%s %s for %.1f s", what, n.Name, float64(span)/1e6)
	f.load.rest(span)
	e.T1 = now()
	end()
	f.record.add(e)
}

// claim reserves the nodes that pass the test, or one of them.
func (f *Faults) claim(all bool, test func(*Node) bool) (nodes []*Node) {
	nodes = slices.DeleteFunc(slices.Clone(f.Nodes), func(n *Node) bool { return !test(n) || n.retired.Load() })
	if !all && len(nodes) > 0 {
		nodes = []*Node{pick(nodes)}
	}
	return slices.DeleteFunc(nodes, func(n *Node) bool { return n.busy.Swap(true) })
}

func (n *Node) ports() string {
	port := must(strconv.Atoi(n.Address[strings.LastIndex(n.Address, ":")+1:]))
	if n.Role == "ledger" {
		return fmt.Sprintf("%d-%d", port, port+1)
	}
	return strconv.Itoa(port)
}

// together runs a step for each node at once.
func together(nodes []*Node, step func(*Node)) {
	var all sync.WaitGroup
	for _, n := range nodes {
		all.Add(1)
		go func() { defer all.Done(); step(n) }()
	}
	all.Wait()
}

var passingKinds = []string{"kill", "term", "freeze", "cut", "power", "full"}

// passing is a kill, a SIGTERM, a freeze, a cut, a loss of power or a full disk, of one node, of the leader, of all of one role, or of all.
func (f *Faults) passing(kind string) {
	f.quiet.RLock()
	defer f.quiet.RUnlock()
	role, leader := pick(f.load.options.Roles), ""
	if s := f.load.status(); s != nil && role == "leader" {
		leader = s.Leader
	}
	everything := (kind == "kill" || kind == "term") && chance(0.03) || kind == "power" && chance(0.15)
	span := between(0, pick([]Micros{2 * second, 6 * second, 15 * second}))
	together(f.claim(everything || chance(0.1), func(n *Node) bool { return everything || n.Role == role || n.Name == leader }), func(n *Node) {
		defer n.busy.Store(false)
		switch {
		case kind == "power":
			f.crash(n, span/2)
		case kind == "kill":
			f.during("kill", n, span/2, func() { f.killAndStash(n, 0.2) }, func() { f.start(n) })
		case kind == "term":
			start := now()
			f.during(kind, n, span/2, func() {
				f.term(n)
				f.record.add(&Event{Kind: "fault", What: "stopping", Name: n.Name, Call: Call{T0: start, T1: now()}})
			}, func() { f.start(n) })
		case kind == "freeze":
			f.during(kind, n, span, func() { n.process.Signal(syscall.SIGSTOP) }, func() { n.process.Signal(syscall.SIGCONT) })
		case kind == "cut":
			f.cut(pick([]string{"cut", "cut", "cut-in", "cut-out", "cut-some"}), n, span)
		case kind == "full" && n.disk != "":
			f.fill(n, 3*second+span)
		}
	})
}

// crash cuts a node's power if it has a disk of its own, and otherwise kills it.
func (f *Faults) crash(n *Node, span Micros) {
	if n.disk != "" {
		f.during("power", n, span, func() { f.cutPower(n) }, func() { f.start(n) })
	} else {
		f.during("kill", n, span, func() { f.killAndStash(n, 0.2) }, func() { f.start(n) })
	}
}

// cut drops packets between nodes, in our own network namespace. Clients still reach every gateway.
func (f *Faults) cut(how string, n *Node, span Micros) {
	rules := ""
	drop := func(from, to *Node) {
		rules += fmt.Sprintf("meta skgid %d tcp dport %s drop; ", from.gid, to.ports())
	}
	for _, other := range f.Nodes {
		if other != n && (how != "cut-some" || chance(0.4)) {
			if how != "cut-in" {
				drop(n, other)
			}
			if how != "cut-out" {
				drop(other, n)
			}
		}
	}
	table := fmt.Sprintf("cut%d", f.tables.Add(1))
	f.during(how, n, span,
		func() {
			shell("nft", fmt.Sprintf("table inet %s { chain out { type filter hook output priority 0; %s}; }", table, rules))
		},
		func() { shell("nft", "delete table inet "+table) })
}

// awaitHealth waits until the cluster has been healthy for a while without a break.
func (l *Load) awaitHealth(span, limit Micros) bool {
	for since, end := now(), now()+limit; now() < end; sleep(300 * milli) {
		if s := l.status(); s == nil || !s.Healthy {
			since = now()
		} else if now() >= since+span {
			return true
		}
	}
	return false
}

// lasting empties or rolls back one node's disk, or drains a node and gives it back empty.
// It first waits for 10 s of health, as the manual asks. Other faults may come right after it.
func (f *Faults) lasting(kind string) {
	switch kind {
	case "members", "members-crash":
		f.changeMembers(kind == "members-crash")
		return
	case "lost", "serviced":
		f.absent(kind == "serviced")
		return
	case "damage":
		f.damage()
		return
	case "index":
		f.loseIndex()
		return
	}
	role := pick(f.load.options.Roles)
	if role == "leader" {
		role = "ledger"
	}
	// Each election makes the log wait another minute for an absent store. An old disk surely has to catch up in place, so the first is a store's.
	first := (kind == "rollback" || kind == "stale") && !f.hadOldDisk.Swap(true)
	if first || kind == "away" || role != "collector" && (role != "ledger" || kind == "drain" || len(f.listed) < 3) {
		role = "store"
	}
	if start := now(); role == "store" {
		defer f.compareCopies(start)
	}
	if kind == "away" {
		f.away()
		return
	} else if role == "store" && chance(0.6) {
		f.keepThePast()
	}
	f.quiet.Lock()
	resume := sync.OnceFunc(f.quiet.Unlock)
	defer resume()
	for _, n := range f.claim(false, func(n *Node) bool { return n.Role == role }) {
		defer n.busy.Store(false)
		old := n.Spare + ".old"
		defer os.RemoveAll(old)
		if kind == "stale" && os.Rename(n.Spare+".stash", old) != nil {
			kind = "rollback"
		}
		if kind == "rollback" {
			f.during("kill", n, 0, func() { f.kill(n); shell("cp", "-a", "--sparse=always", n.Dir, old) }, func() { f.start(n) })
		}
		if !f.load.awaitHealth(10*second, 60*second) || f.load.stopping.Load() {
			return
		}
		resume()
		listed := func(test func(NodeStatus) bool) bool {
			s := f.load.status()
			return s == nil || slices.ContainsFunc(s.Nodes, func(it NodeStatus) bool { return it.Name == n.Name && test(it) })
		}
		if kind == "drain" {
			if f.load.order(&Event{Kind: "drain", Name: n.Name}, fields{"node": n.Name}).Err != "" {
				return
			}
			for end := now() + 300*second; listed(func(it NodeStatus) bool { return it.Copies > 0 }); sleep(second) {
				if now() > end {
					f.record.add(&Event{Kind: "fault", What: "drain never ended", Name: n.Name, Call: Call{T0: now(), T1: now()}})
					return
				}
			}
		}
		if isStore(n) {
			defer f.lossy(n)()
			defer f.harass(n, 0)
		}
		f.during(kind, n, between(0, 2*second), func() { f.kill(n) }, func() {
			must(0, os.RemoveAll(n.Dir))
			for end := now() + 60*second; kind == "drain" && now() < end && listed(func(NodeStatus) bool { return true }); {
				sleep(second)
			}
			if kind == "rollback" || kind == "stale" {
				n.restore(old)
			}
			f.start(n)
		})
	}
}
