package main

import (
	"os"
	"slices"
	"strings"
)

// members gives the ledger's members, and what they are being changed to. It is false if there is no status.
func (f *Faults) members() (present, wanted []string, told bool) {
	if s := f.load.status(); s != nil {
		return s.Ledgers, s.WantedLedgers, true
	}
	return
}

// changeMembers adds or removes one member of the ledger, by the manual's steps. Kills, freezes and cuts go on meanwhile.
func (f *Faults) changeMembers(crash bool) {
	f.quiet.Lock()
	healthy := f.load.awaitHealth(2*second, 60*second)
	f.quiet.Unlock()
	ledgers := slices.DeleteFunc(slices.Clone(f.Nodes), func(n *Node) bool { return n.Role != "ledger" })
	idle := slices.DeleteFunc(slices.Clone(ledgers), func(n *Node) bool { return !n.retired.Load() })
	active := slices.DeleteFunc(ledgers, func(n *Node) bool { return n.retired.Load() })
	var list []string
	for _, n := range active {
		list = append(list, n.Address)
	}
	o := f.load.options
	adds := len(active) <= o.FewestMembers || len(active) < o.MostMembers && chance(0.5)
	if !healthy || f.load.stopping.Load() || adds && len(active) >= o.MostMembers {
		return
	}
	n, kind := pick(active), "remove-ledger-member"
	if s := f.load.status(); adds {
		n, kind = pick(idle), "add-ledger-member"
	} else if at := slices.IndexFunc(active, func(it *Node) bool { return s != nil && it.Name == s.Leader }); at >= 0 && chance(0.4) {
		n = active[at]
	}
	change := &Event{Kind: "fault", What: kind, Name: n.Name, Call: Call{T0: now()}}
	defer func() { change.T1 = now(); f.record.add(change) }()
	if list = slices.Clone(f.listed); adds {
		list = append(list, n.Address)
		n.set("ledgers", strings.Join(list, ","))
		f.start(n)
		n.retired.Store(false)
		n.busy.Store(false)
	} else {
		list = slices.DeleteFunc(list, func(it string) bool { return it == n.Address })
	}
	if crash {
		crashed := make(chan bool)
		go func() { f.crashLeaderInChange(adds); close(crashed) }()
		defer func() { <-crashed }()
	}
	end := now() + 240*second
	for f.load.order(&Event{Kind: kind, Name: n.Name}, fields{"address": n.Address}).Err != "" && now() < end {
		sleep(second)
	}
	for ; ; sleep(200 * milli) {
		if present, wanted, told := f.members(); told && len(wanted) == 0 && slices.Contains(present, n.Address) == adds {
			break
		} else if now() > end {
			f.record.add(&Event{Kind: "fault", What: "change never ended", Name: n.Name, Call: Call{T0: now(), T1: now()}})
			return
		}
	}
	f.listed = list
	for _, other := range f.Nodes {
		if other != n {
			other.set("ledgers", strings.Join(list, ","))
		}
	}
	f.record.add(&Event{Kind: "members", Name: strings.Join(list, ","), Call: Call{T0: now(), T1: now()}})
	say("the ledger has %d members", len(list))
	if adds {
		return
	}
	if len(list) == 1 { // it may just have been started with the old list, with which it would wait for the other
		for _, left := range active {
			if left != n {
				f.await(left)
				f.during("term", left, 0, func() { f.term(left) }, func() { f.start(left) })
				left.busy.Store(false)
			}
		}
	}
	f.await(n)
	n.retired.Store(true)
	f.kill(n)
	os.RemoveAll(n.Dir)
	os.RemoveAll(n.Spare + ".stash")
	f.forget(n)
}

// crashLeaderInChange kills the leader, or cuts its power, as a change of members gets under way.
func (f *Faults) crashLeaderInChange(adds bool) {
	s := f.load.status()
	for end := now() + 30*second; adds && now() < end && (s == nil || len(s.WantedLedgers) == 0); s = f.load.status() {
		sleep(20 * milli) // the new member has yet to start
	}
	sleep(between(0, pick([]Micros{30 * milli, 300 * milli, 2 * second})))
	for _, n := range f.claim(false, func(n *Node) bool { return s != nil && n.Name == s.Leader }) {
		f.crash(n, between(0, 3*second))
		n.busy.Store(false)
	}
}

// forget takes a stopped node out of the status. That is refused until it has been silent for a while.
func (f *Faults) forget(n *Node) {
	for end := now() + 120*second; f.load.order(&Event{Kind: "forget-node", Name: n.Name}, fields{"node": n.Name}).Err != ""; sleep(2 * second) {
		if s := f.load.status(); s != nil && !s.knows(n.Name) {
			return
		} else if now() > end {
			f.record.add(&Event{Kind: "fault", What: "never forgotten", Name: n.Name, Call: Call{T0: now(), T1: now()}})
			return
		}
	}
}

func (s *Status) knows(name string) bool {
	return s.node(name) != nil || slices.Contains(s.Gone, struct{ Name string }{name})
}

func (s *Status) node(name string) *NodeStatus {
	if at := slices.IndexFunc(s.Nodes, func(it NodeStatus) bool { return it.Name == name }); at >= 0 {
		return &s.Nodes[at]
	}
	return nil
}

// await claims a node as soon as no other fault has it.
func (f *Faults) await(n *Node) {
	for n.busy.Swap(true) {
		sleep(20 * milli)
	}
}

// absent stops a store or a collector for longer than `repair-after`. Under maintenance it must keep its copies, and else lose them.
func (f *Faults) absent(underMaintenance bool) {
	l, role := f.load, pick([]string{"store", "store", "collector"})
	f.quiet.Lock()
	healthy := l.awaitHealth(2*second, 60*second)
	f.quiet.Unlock()
	if !healthy || l.stopping.Load() {
		return
	}
	after := between(10, 14) * second
	l.order(&Event{Kind: "set-repair-after", N: after / milli}, fields{"afterMs": after / milli})
	for _, n := range f.claim(false, func(n *Node) bool { return n.Role == role }) {
		defer n.busy.Store(false)
		what, rack := "lost", n.get("rack")
		if underMaintenance {
			what = "serviced"
			l.order(&Event{Kind: "set-maintenance", Name: rack, N: 600_000}, fields{"rack": rack, "forMs": 600_000})
			defer l.order(&Event{Kind: "set-maintenance", Name: rack}, fields{"rack": rack, "forMs": 0})
		}
		f.during(what, n, after+between(8*second, 25*second), func() { f.term(n) }, func() {
			if s := l.status(); s != nil && slices.Contains(s.Gone, struct{ Name string }{n.Name}) && chance(0.5) {
				os.RemoveAll(n.Dir)
				f.forget(n)
			}
			f.start(n)
		})
	}
	if chance(0.3) {
		l.order(&Event{Kind: "set-repair-after", N: 300_000}, fields{"afterMs": 300_000})
	}
}

// loseIndex empties three collectors' disks at once. With more collectors than that, only some partitions are lost.
func (f *Faults) loseIndex() {
	var lost []*Node
	for tries := 0; len(lost) < 3 && tries < 200; tries++ {
		lost = append(lost, f.claim(false, func(n *Node) bool { return n.Role == "collector" })...)
		sleep(20 * milli)
	}
	f.record.add(&Event{Kind: "index-lost", Call: Call{T0: now(), T1: now()}})
	together(lost, func(n *Node) {
		defer n.busy.Store(false)
		f.during("empty", n, between(0, 3*second), func() { f.kill(n); os.RemoveAll(n.Dir) }, func() { f.start(n) })
	})
}

func (c *Checker) checkPlacement() {
	all, repairs := c.statuses(), series(300_000, c.of["set-repair-after"])
	for _, e := range all {
		s := e.Status
		c.expect("P5 O8 members: the status shows repair-after", isSet(repairs, s.RepairAfterMs, e), e, nil)
		var last *Event
		for _, it := range c.of["members"] {
			if it.T1 < e.T0 {
				last = it
			}
		}
		if last != nil && !slices.ContainsFunc(c.of["fault"], func(f *Event) bool {
			return strings.HasSuffix(f.What, "-ledger-member") && f.T0 > last.T1 && f.T0 < e.T1
		}) {
			c.expect("P10 O8 members: a finished change stays", len(s.WantedLedgers) == 0 &&
				slices.Equal(slices.Sorted(slices.Values(s.Ledgers)), slices.Sorted(slices.Values(strings.Split(last.Name, ",")))), e, nil)
		}
	}
	for _, f := range c.of["fault"] {
		var first *NodeStatus
		for _, e := range all {
			if n := e.Status.node(f.Name); f.What == "serviced" && (Period{f.T0 + 3*second, f.T1}).covers(e.T0, e.T1) {
				if first == nil {
					first = n
				}
				c.expect("P11 members: a node under maintenance keeps its copies", n != nil && n.Copies >= first.Copies && len(e.Status.Maintenance) > 0, e, tell("%s: %+v, then %+v", f.Name, first, n))
			}
		}
	}
}
